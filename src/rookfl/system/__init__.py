"""Files, sockets and serialization, with no knowledge of federated training."""
