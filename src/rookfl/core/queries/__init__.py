"""The servers' side of a federated query (journal/queries.md)."""
