"""What the tests, benchmarks and experiments share."""
