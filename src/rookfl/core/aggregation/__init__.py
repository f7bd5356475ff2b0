"""A round's plan, clipping, outlier rejection and the exact sum of updates."""
