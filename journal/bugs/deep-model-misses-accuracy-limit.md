# A deep model is still over 3 points behind after 180 rounds

Status: open

A reviewer (a model) found that the project's own benchmark misses its limit of 3 points. This command shows it, and exits with 1:

```sh
python -m benchmarks.generality tiers-0-lstm --seed 8821 --rounds 180 --arms '' --omit-link-class
```

The pooled gap is 3.30, and was 3.01 in 0.5.0. The cause is not known. Two attempts failed, in one run each:
`tail_rate_fraction = 0.45` gave 3.30 too, and [a longer average with a lower late rate](overlapping-speeds-hide-dropout.md) gave 3.69.

With `--seed 4409`, 12 of 45 cases of 0.5.0 were over 3 points behind at round 60, the worst 7.9, and 0.4.0 had 9 and 5.8. At 91b1a7c, 11 of those 45 are, the worst 8.6 (`slow-text-1-lstm`),
and 15 of all 65. A run of all 65 cases of seed 8821 on format 5 was stopped for lack of cores.

No test is marked as expected to fail, because the one case takes about 20 minutes.
