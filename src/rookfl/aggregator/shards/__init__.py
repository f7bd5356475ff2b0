"""Running sums, their checkpoints and their commits."""
