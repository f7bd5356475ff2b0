# Step sizes from the devices' updates

## Problem

The whitened optimizer sized its steps by the parameters, and guessed from them whether a model was
trained. A tiny persistent gradient grew a tensor exponentially. Converged models and fresh LoRA adapters
were taken for random, a mask made a random model count as trained, and a rollback restarted the large
steps. Rows were normalized however few devices had touched them.

## Design

A step's *agreement* is ⟨next mean delta, momentum⟩ / ⟨its own mean delta, momentum⟩. The next round's
devices are fresh, so noise does not bias the numerator. From random parameters it stays above 0.5 for
steps as large as the parameters themselves. A converged model gives 0 or less at a twentieth of that.

| Part | Why |
|---|---|
| A first step worth 2.5% of one device's own progress | The squared update norm and the slope have the same unit, so this needs neither the devices' rate nor a loss |
| Growth by (1 + 0.7 a) / (1 − a) | The secant estimate of the distance to the minimum |
| Tolerance of negative agreement, in proportion to the rate | Fast training runs at −0.2 to −0.5 |
| A schedule as the upper limit | In that regime the agreement barely depends on the rate, so it cannot choose one |
| A gain per tensor | A linear model must grow from 0 to 100 |
| Step norm ≤ 1,000 × update norm | Negligible deltas move a model linearly at worst |
| A row epsilon of 0.003 of an update's RMS | One device of 3,000 moved a frozen tensor by 9e-7 of its RMS instead of 0.7. An epsilon of 0.02 cost 0.7 points over 12 cases, and 0.0003 gained nothing. |

## What went wrong

**Pooled gradients hid two faults that real rounds showed.** Largest fall below the start, in points:

| Change | Transfer LSTM | LoRA | Converged perceptron |
|---|---|---|---|
| Growth of up to 16 times per round | 18.3 | 2.4 | 2.8 |
| A first rate of at most 0.014, growing by at most 0.05 | 0 | 0 | 1.9 |
| Growth by at most 0.08 + 0.7 × rate; halving while the reported loss is above its start | 0 | 0 | 1.3 |
| The same with 0.04 | | | 0.7 |

A transferred model agrees perfectly with a small step, and the next, 16 times larger, destroys it. No
statistic of the deltas that was considered tells it from a random one. Reported accuracy does, so only a
model below 2% gets the fast growth. That is worth about 4 rounds on the real LSTM and 2 on the synthetic
language. Starting such a model at the full rate gained 1 or 2 more. It was rejected: a new output layer
on a pretrained body also scores 0.

The converged perceptron's devices use a rate of 0.52. Their local steps bias the deltas, which agree for
dozens of rounds on a harmful direction. Only the loss shows that. **Without a reported loss, about 2
points can still be lost for a few versions.**

**A briefly trained model stalled at a rate of 0.2.** Crediting 0.45 to the agreement once the loss had
clearly fallen took a transformer's gap from 4.9 to 3.0, and left a residual network's at 4.2.

**With 3 updates, noise ratchets the rate up.** A half-trained CNN, worst of 3 seeds:

| Change | Largest fall | Accuracy at round 50 | The same CNN from random parameters |
|---|---|---|---|
| None | 15.8 | 64.3 | 56.5 |
| Schedule ÷ √(1 + 300 / count) | 6.3 | 71.7 | 65.8 |
| And a margin on the agreement | 1.4 | 70.2 | 63.9 |
| And a faster decrease | 0.1 | 70.4 | 62.9 |

The price: with 3 updates the next-word network reaches 16 in 50 rounds from random parameters, where the
whitened optimizer had 24 in 40.

**Two faults appeared only in long runs.** Weight decay cost a converged LSTM 4.7 points over 10,000
rounds of 3 updates. Fading it with the rate left 0.6, and tying the lowest rate to the schedule 0.2. And
at an age of 3,000 rounds the rate was too low to learn a word in 60, so the schedule now has a floor.

## Private jobs: tried, and not kept

Commit dee734b has it. Consecutive noises have a correlation of −0.5, which reads as an overshoot.
Accuracy with pooled gradients and the mechanism's noise:

| Agreement | ε ≈ 5, 30 rounds | ε ≈ 1, 30 rounds | Other results |
|---|---|---|---|
| The whitened optimizer | 48.5 | 39.4 | Pretrained models dip by up to 3.8 |
| A constant added | 48.8 | 20.8 | With another momentum the constant is wrong, and a converged model lost 32 |
| From the releases with the noise filter inverted | 48.8 | 37.5 | Equal at 200 real rounds (57.5), but it lags: transferred models lost up to 41 |
| The smaller of that and a direct estimate | 45.8 | 32.0 | Better on 4 of 5 generated cases at 100 rounds, with dips of up to 10 |

None was at least as good everywhere, so private jobs got [another rule](private-step-sizes.md).

## Results

One seed each, in the harness of [preconditioner-choice.md](preconditioner-choice.md), with no reported
loss. Up to 30 updates, devices took real local steps, except in the generated cases.

| Check | Result |
|---|---|
| 10,000 rounds: converged LSTM and transformer with 3 updates; perceptron and bigram from random parameters | Every 2,000th version within 0.4 of the baseline |
| LoRA on EleutherAI/pythia-14m, chat text, 3 updates, 60 rounds | 14.1 to 15.6, never below the start |
| The same on two layers, 16 updates | 14.1 to 14.3, with a dip of 0.7 |
| Half-trained CNN and 7-layer network, 3 updates, worst of 3 seeds | Dips of 0.7 and 2.1 |
| Accuracy on 4 new words, 30 and 40 rounds after round 100 | 48 and 49 (whitened: 25 and 28) |
| The same after round 700 | 21 and 46 (whitened: 17 and 21) |

## Cost with age

The bias correction was an exact rational power, 7.7 s per step for 200 tensors at step 10,000. A decimal
power with 120 digits takes constant time and rounds to the same float, which a property test checks.

## Reported metrics must not decide alone

An independent check found the first two of these faults on a real cluster.

| Fault | Fix |
|---|---|
| One device of 20 began to report a summed loss. The rate was halved in every round: 69.5% instead of 82.6%. | A rise of over 5% halves it once, and becomes the new limit. Accepting every rise at once let the converged perceptron fall by 1.1 instead of 0.7. |
| A converged model that reported an accuracy of 0 got the fast start, and lost 1.6 points. | Fast growth needs evidence: the reported accuracy has doubled. An accuracy between 0 and 2% only raises the first rate to 3% of the schedule. |
| By reading: a loss that fell for another reason gave a converged model the credit. | A fall that the step was too small to cause lowers the reference too. |

With their accuracy reported 50 times too low, ten trained cases fell by at most 2.0 in 6 rounds at a first
rate of 6%, and by 0.7 at 3%. The price is about one round from random parameters.
[The second pass](two-sided-preconditioner.md) has the current results.
