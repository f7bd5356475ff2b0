# A normalized secure round's step can be an eighth too long or short

Status: open

An independent tester (a model) found a first version that was 8% off the plain mean. The leader restores the magnitude from an
unweighted histogram with four bins per octave, so the error is larger if weights and norms are correlated. A fix needs a new tail
word from every client, and was not attempted.

The test is `test_normalized_secure_round_restores_the_step_length` in `tests/unit/test_sum_precision.py`.
