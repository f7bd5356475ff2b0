"""Release commands, their pins in other jobs, and the webhook (docs/releases.md)."""
