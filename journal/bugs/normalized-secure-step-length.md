# A normalized secure round's step can be an eighth too long or short

Status: open

An independent tester (a model) found a first version that was 8% off the plain mean. The leader restores the magnitude from an
unweighted histogram with four bins per octave, so the error is larger if weights and norms are correlated. The reports of a
normalized round hold no other trace of the norms, so no fix on the servers exists. A new tail word would exclude installed apps from every secure
job, and a round without normalization would let one faulty device set the step. Neither was implemented.

The test is `test_normalized_secure_round_restores_the_step_length` in `tests/unit/test_sum_precision.py`.
