"""Messages, error codes and encodings that clients and servers share."""
