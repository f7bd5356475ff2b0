# A sweep scored with `{"mae": x}` ranked the worst run first

Status: fixed

An independent tester (a model) found it.

**Cause.** The names of metrics whose lowest value is best lacked `mae`, `wer` and `cross_entropy`, among others.

**Fix.** The sweep refuses about 30 such names, with the remedy. Names of two letters, such as `ce` and `kl`, are language codes, and stay groups.
Refusing every unknown key would refuse the groups themselves.

**Cost.** None in speed. A bare number or an unusual name does not show its direction, and is maximized as documented.

**Test.** `tests/unit/simulator/test_score_names.py`.
