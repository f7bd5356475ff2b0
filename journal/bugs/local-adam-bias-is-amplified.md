# Devices that train with Adam reach less accuracy

Status: open

A device that starts a new Adam optimizer in each round moves every value by about its rate per step, whatever the gradient's size. The mean delta is then a mean of signs, and no gradient of the loss.
With an L1 penalty in the loss, a device that lacks a word also shrinks its embedding at the full rate. No server optimizer can recover the gradient, and plain averaging suffers too.

Format 6 at first amplified that bias, and ended at 70.2 / 11.4 in the first row. [It now detects a bias](../biased-deltas.md) and bounds the tensor's steps.

Each entry is the accuracy at round 80 on the devices' data / on words that they lack, as the mean of three seeds. The pretrained model has 48.7 / 75.7.

| 200 devices | Centralized | Format 5 | Format 6 | `average` at rate 10 |
|---|---|---|---|---|
| Adam | 78.4 / 65.9 | 73.9 / 53.1 | 73.4 / 54.3 | 70.8 / 59.1 |
| Adam, L1 of 1e-5 | 78.4 / 20.9 | 40.3 / 22.3 | 56.9 / 51.3 | 44.1 / 18.6 |
| SGD | 78.4 / 65.9 | 74.4 / 64.4 | 78.7 / 58.9 | 70.5 / 63.2 |

**Workaround.** Train with SGD on the devices, as `docs/optimizers.md` says. An Adam state that a device keeps between rounds was not measured.
A random perceptron with 40 devices reaches 70% by round 80 with SGD, and 50 to 57% with Adam at 1e-3. With AdamW at 3e-3 it falls from 54% to between 22 and 30%. Formats 5 and 6 are alike in that (three seeds).

With 20 devices and six seeds, format 6 is level with format 5 on the devices' data (-0.6 to +0.7), and on average 1.1 points behind on the other words (-2.6 to +1.3).

The tests are `test_adam_devices_*` in `tests/unit/core/optimizers/test_penalized_fine_tuning.py`.

`test_adam_devices_approach_centralized_accuracy` is an expected failure. Nothing shows that no fix exists: an Adam state that persists on the device, or one that the server sends, is untried.
