# The default optimizer amplifies the devices' weight decay where it cannot recognize it

Status: open

A developer (a model) found this while testing [the bounds on steps](optimizer-damages-pretrained-model.md) on other layouts.

Weight decay is recognized by whole rows and columns of at least 8 values, or in a narrower tensor by one common factor.
Quantization hides that factor if used and unused values share a block. In a 300 × 4 table with int8 uploads from 20 devices,
a decay of 0.004% per round changed the unused rows by 5.3% in 30 rounds, where the devices' own decay totals 0.12%.
By reading, the same holds for unused slices of a tensor with three or more axes that are neither rows nor columns of its matrix view.
The bound of 10 × √(update count) times the mean delta still applies, unless the job started from an untrained model.

The test for a common factor was the attempt, and it covers tensors that are not quantized. Accepting shorter rows failed:
already with 8 values, real gradients were taken for decay until the allowed noise was reduced.
Devices can exclude such a tensor from their weight decay.

`test_weight_decay_of_a_narrow_quantized_table_is_not_amplified` in `tests/unit/test_step_bounds.py` shows it.
