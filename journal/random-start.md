# Fewer rounds from a random model

The [published average](published-average.md) is now the default, a random model's columns are normalized, and a vocabulary's bias gets its frequencies in the first step.
