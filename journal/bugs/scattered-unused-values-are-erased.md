# Any penalty on the devices erased the unused values of a matrix whose slices had grown

Status: fixed

A tester (a model) found this regression before format 6 was released. The [step bound](../measured-step-bounds.md) was lifted for every nonzero delta whose row and column had grown.
So a penalty of any size exposed an unused value to its neighbors' decorrelated steps and to the server's weight decay.
With 3,000 updates and a penalty worth 0.03%, a pretrained table of feature crosses lost its unused weights, and its accuracy on them fell from 85.9% to 48.8%. Format 5 kept 85.8%.

A value now also needs evidence of its own, which takes one bit of state: it has once grown, or shrunk by more than the largest RMS of its tensor's growing deltas.
A job that starts at chance level needs none, and takes the same steps as before.

The networks were trained on pooled gradients without metrics. Each entry is the mean accuracy of two seeds at rounds 10 and 60.

| Evidence | The table | Pretrained transformer | Pretrained LSTM | LSTM of weights near 0.003 | LSTM at a low rate |
|---|---|---|---|---|---|
| None | 48.8 | 41.3, 46.8 | 39.0, 45.3 | 5.2, 39.4 | 26.1, 44.7 |
| Growth only | 85.8 | 38.6, 46.8 | 36.9, 45.5 | 5.2, 38.2 | 20.4, 44.1 |
| Or 2 × the RMS | 85.9 | 40.1, 47.0 | 38.3, 45.4 | 5.3, 38.7 | 23.3, 44.1 |
| **Or 1 × the RMS** | 85.9 | 40.9, 47.0 | 38.6, 45.4 | 5.5, 39.4 | 24.6, 44.4 |
| Or 0.5 × the RMS | 85.9 | 41.2, 46.6 | 38.8, 45.7 | 5.9, 39.8 | 25.5, 44.3 |

Growth only and 2 × the RMS fail `tests/unit/core/optimizers/test_low_device_rate.py`, whose values shrink steadily. With 0.5, a penalty 10 times as large left the table 58.7 instead of 76.8.
A comparison with the values that have never shrunk gave 84.6 there, but needs a second bit and a test of their number.

The penalty was [still amplified within the bound](scattered-unused-values-are-amplified.md).

Test: `test_scattered_unused_values_move_by_their_penalty` in `tests/unit/core/optimizers/test_device_penalties.py`.
