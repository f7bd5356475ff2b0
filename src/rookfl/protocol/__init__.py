"""Messages, error codes, credentials and encodings that clients and servers share."""
