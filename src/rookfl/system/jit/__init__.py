"""The set-up of Numba and of its cache."""
