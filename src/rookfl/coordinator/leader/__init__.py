"""What the leader does for each job."""
