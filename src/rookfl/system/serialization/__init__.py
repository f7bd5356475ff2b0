"""Configuration files, JSON input and MessagePack records."""
