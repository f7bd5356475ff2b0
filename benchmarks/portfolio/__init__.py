"""Many languages at once, through the loss of a region."""
