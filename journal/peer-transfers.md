# Cold connections in the sum

## Problem

The sum took 1.2 s across regions, against a floor of 0.35 s.

## Decision

Slices and model parts have their own connections, and every connection starts with a large receive window.
