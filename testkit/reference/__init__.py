"""An independent float64 recomputation of published versions."""
