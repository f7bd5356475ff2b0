# A plugin's state was published although it held NaN

Status: fixed

An independent tester (a model) saw it once. Only the step was checked, so the state was stored and could fail every later round until a rollback.
From format 5 on, such a state abandons the round and names its tensor. Infinity stays valid, since a state can hold a running minimum.

The case `nan_state` in `tests/integration/coordinator/test_optimizer_plugins.py` shows it.
