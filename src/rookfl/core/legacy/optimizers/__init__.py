"""The server optimizers of formats 1 to 5."""
