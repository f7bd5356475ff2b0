"""The device-facing server: check-in, model download, upload and shards."""
