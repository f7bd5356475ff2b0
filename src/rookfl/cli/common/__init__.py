"""The options, output and sessions that commands share."""
