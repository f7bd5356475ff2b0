# The generality benchmark

## Problem

The defaults of 0.3.0 were tuned on one language and one model. On new populations they ended up to
4.4 points behind centralized training, where plain FedAdam passed. No benchmark could have shown it.

## Design

- **40 cases from a seed**, in 8 families of 5. Every property is drawn for every case, and a family
  then fixes its own. Each family has its own random stream, so a new one changes no other case.
- **Cases are simulator scenarios**, so a real cluster can run them.
- **Seven architectures in PyTorch, with a leading phone axis.** An architecture is a forward function
  of about ten lines, with 5,000 to 25,000 parameters. All see two context words, so the LSTM and the
  transformer differ in their optimization, but do not test long sequences.
- **One round loop**, `simulator/virtual/job.py`, serves this benchmark and the others.
- **Evaluation scores each distinct context once**, so 288,000 held-out examples take milliseconds.
  All arms of a case invite the same phones.
- **The control runs under the rules of format 2**, so that a new default cannot reach it. It has
  float32 transfers and a 400 s deadline, which favors it.
- **60 rounds**, chosen for CPU time before any result was known, and kept when cases failed.

## Cost

The goal was 20 CPU-seconds per run. A run takes 35 to 55 s on a loaded machine, and about half of that
is per-update Python in `core` and the loop.

| Attempt | Result |
|---|---|
| 32, 64 and 192 phones per PyTorch call | 1.09, 0.80 and 0.68 s per LSTM round; 512 gained nothing |
| NumPy's `matmul` instead of `torch.bmm` | 0.5 to 5 µs per matrix with either; not adopted |
| No garbage collection | No measurable gain |
| Searching the control's settings with 1,500 invited, then refining with 6,000 | 5 or more full runs instead of 11 to 17; adopted |

Against the search at full size, the cheaper one has a median difference of 0 over the 40 cases, and
is 0.13 points worse on average. It is 0.7 to 1.6 worse in five cases, in all of which the defaults
also beat the better control. It matters in two: with the full search, the deficit of
`slow-text-3-lstm` is 0.74 instead of 0.48, and that of `hidden-0-lstm` 0.92 instead of 0.54.

A cold run takes about 7 CPU-hours. Split over four 8-core machines it took 14 to 17 minutes, with the
default arm run twice.

## Wrong guesses

- **4,000 steps were not a converged baseline.** Three times as many gained 0.05 to 0.34 points in five
  cases. The best mix and rate now train for 16,000.
- **A federated oracle is no bound.** Weights fitted in each round to what a server sees are noisy: in
  `hidden-0-lstm` they ended 9.4 points behind, and 0.3.0's defaults 6.9. They also share the
  optimizer's slowness. `central-oracle` trains to convergence on the finishers' text, with such
  weights fitted once. It is within 1.4 points in all nine failing cases of seed 1, and within 0.3 in
  eight, so none of them is impossible for lack of information.
- **A higher example cap was expected to help where slow phones hold the text.** Together with the
  arrival factor it hurts: a cap of 512 took three such gaps from 2.2, 5.3 and 1.9 to 3.9, 8.6 and 3.0.

## Results

The largest gap and the largest deficit to FedAdam per family, on seed 1:

| Family | 0.3.0: gap | Deficit | At aac04db: gap | Deficit |
|---|---|---|---|---|
| `declared` | 4.0 | −1.0 | 3.3 | −1.4 |
| `hidden` | 12.6 | 2.9 | 7.1 | 0.5 |
| `slow-text` | 15.3 | 13.3 | 5.4 | 0.5 |
| `aliases` | 19.7 | 0.4 | 7.7 | 0.3 |
| `time-zones` | 12.8 | 1.0 | 4.1 | 0.4 |
| `scale` | 57.9 | 44.4 | 4.5 | −0.5 |
| `pretrained` | 13.0 | 2.3 | 4.0 | 0.1 |
| `converged` | 1.2 | 0.6 | 0.7 | 0.4 |

0.3.0 passes 17 cases and none of `slow-text`, where its rounds last only 9 to 14 s. The new defaults
pass 31, with rounds of 37 s instead of 23 s on average. All nine failures are LSTMs, transformers or
residual networks, and FedAdam is more than 3 points behind in each of them too. Such unconverged runs
are also noisy: faulty phones changed `hidden-0-lstm` by −0.4 to +0.5 points.

Seed 2 was first run after the tuning, and 33 cases pass. Four transformers miss only the gap. Three
cases miss the deficit, and have not been diagnosed: `converged-4-lstm` (1.35), `aliases-3-perceptron`
(1.19) and `aliases-0-residual` (1.02).

The accuracy benchmark became slower: 26 and 29 rounds and 1,146 s to its target, where 0.3.0 took 24
rounds and 731 s.

## Criteria and options

```sh
python -m benchmarks.generality   # about 11 CPU-hours; needs PyTorch
python -m benchmarks.generality 'slow-text-*' --seed 3 --arms central-oracle
python -m benchmarks.generality --seed 8821 --rounds 180 --arms '' --omit-link-class
```

A seed generates five cases per family. They vary the language, the model (bigram, bilinear, perceptron, residual,
LSTM, transformer, LoRA), its start, 4 to 32 dialects, the text per phone, and what the declared
attributes reveal. Each runs for 60 rounds with 6,000 invited and 41% to 46% dropout. A new family is one
function in `benchmarks/generality/cases.py`. `ROOKFL_BENCHMARK_CACHE` names a directory that keeps
baselines and controls between runs. `--shard-index` and `--shard-count` divide the cases among machines,
and `python -m benchmarks.generality.merge FILE...` joins their `--output` files.

| Criterion | Compares | With | Limit |
|---|---|---|---|
| Pooled gap | The mean of the last 5 versions | Centralized training on the pooled text | 3 |
| Gap | The worst of the last 10 | The better of that and training on a dialect-balanced mix | 3 |
| Deficit | The mean of the last 10 | FedAdam with a deadline, tuned for the case | 0.5 |
| Cost of faults | The same with 5% faulty phones, for the worst of four faults | The run without them | 0.5 |

A case that misses the pooled gap is repeated with an oracle that sets weights from the true dialects and the
observable features. If that fails too, the case is listed and not counted. In the families `home-links`, `heavy-typists`
and `tiers`, the link, the amount of text or the device tier decides the bias. With seeds 101 to 103 and 80 rounds, their
45 cases have pooled gaps of at most 2.3 ([journal](heavy-writers.md)). In `mixed-writers` only the deltas show the
heavy writers, and ten cases have at most 1.6 ([journal](direction-classes.md)). The other figures on this page predate
that family and the direction factor.
