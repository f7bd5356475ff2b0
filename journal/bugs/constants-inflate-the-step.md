# Large constants in a trained matrix inflated its steps

Status: fixed

A reviewer (a model) suspected it of a CRF whose forbidden transitions are −10,000. In a small tagger, the loss at version 2 was then 3.7 instead of 2.0.
With −10⁹ it was 5.3, and still 1.76 instead of 1.48 at version 58.

A matrix's step grows with the root of its RMS, which those constants dominated although they have no gradient. In format 5 an RMS above 1 counts as at most 10 times
the RMS weighted by the squared mean delta. The tagger's losses are now the same for every constant. It costs one more pass over such a tensor per round.

`test_large_constants_do_not_change_the_steps_of_their_tensor` in `tests/unit/core/optimizers/test_step_bounds.py` shows it.
