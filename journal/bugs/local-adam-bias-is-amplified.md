# The default optimizer amplifies the bias of devices that train with Adam

Status: open

A device that starts a new Adam optimizer in each round moves every value by about its rate per step, whatever the gradient's size. The mean delta is then a mean of signs, and no gradient of the loss.
Its bias has the same direction in every round, so the optimizer measures its steps as too short and lengthens them.

- **Without a penalty,** a pretrained embedding table grew from an RMS of 0.43 to 9.3 in 80 rounds (format 5: 0.54, one seed). This is a regression.
  The likely cause is that most examples of a rare word are classified correctly, and each of those lengthens its embedding as much as a wrong one shortens it.
- **With an L1 penalty in the loss,** a device that lacks a word shrinks its embedding at the full rate. Format 5 and `average` suffer too. With 20 devices, coefficients from 1e-6 to 1e-4 all ended at 42 to 45%.

Each entry is the accuracy at round 80 on the devices' data / on words that they lack, as the mean of three seeds. The pretrained model has 48.7 / 75.7.

| 200 devices | Centralized | Format 5 | Format 6 | `average` at rate 10 |
|---|---|---|---|---|
| Adam | 78.4 / 65.9 | 73.9 / 53.1 | **70.2 / 11.4** | 70.8 / 59.1 |
| Adam, L1 of 1e-5 | 78.4 / 20.9 | 40.3 / 22.3 | **48.2 / 52.3** | 44.1 / 18.6 |
| SGD | 78.4 / 65.9 | 74.4 / 64.4 | 78.7 / 58.9 | 70.5 / 63.2 |
| SGD, L1 of 1e-5 | 78.4 / 20.9 | 74.6 / 63.9 | 79.0 / 58.7 | 70.5 / 63.2 |

Train with SGD on the devices to avoid it. Random initial models, AdamW and an Adam state that a device keeps between rounds were not measured.

**What was tried.** [Four rules](../penalized-fine-tuning.md#rules-that-were-tried) each recovered only a part. The deltas cannot show their own bias, so a fix needs the loss or another rule on the devices.

**Tests,** in `tests/unit/core/optimizers/test_penalized_fine_tuning.py`: `test_adam_devices_approach_centralized_accuracy` and `test_adam_devices_do_not_inflate_embeddings`.
