"""Check-ins, candidates and assignments."""
