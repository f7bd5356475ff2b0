"""Fault-tolerant coordinator for synchronous cross-device federated training."""
