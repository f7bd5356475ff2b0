"""Local clusters, deployments, rotation and backups."""
