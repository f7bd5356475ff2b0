"""The derivation and verification of versions, and the disk space that they take."""
