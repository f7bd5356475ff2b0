"""The weights of formats 1 to 5."""
