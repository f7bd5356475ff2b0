"""The weights that correct for dropout."""
