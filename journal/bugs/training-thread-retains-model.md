# The training thread sometimes kept a fourth copy of the model

Status: fixed

A developer (a model) saw the test of a device's peak memory fail in 5 of 40 runs on two cores, by one model's size.

An executor's thread keeps a call's arguments until after it has woken the event loop. If the loop ran first, the trained model outlived its use.

The thread now takes those arguments from a list, and drops them before it reports the result. The test then passed 60 times in a row. The fix costs nothing.

The test is `test_rounds_allocate_under_four_models`.
