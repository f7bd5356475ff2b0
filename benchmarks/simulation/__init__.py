"""In-process simulation against pfl."""
