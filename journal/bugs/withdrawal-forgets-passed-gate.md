# Withdrawals forget that the full release passed a gate

Status: fixed

An independent tester (a model) released a flagged model through a gate, and then created and withdrew nine staged releases.
The ninth withdrawal served no model to every device.

The release that a withdrawal or a restore adds had no `evaluation_id`. Once the gated release had left the 16 stored ones,
its model counted as flagged and ungated. The added release now carries the `evaluation_id` of its model.

Cost: none. `test_replacement_keeps_the_gate_after_the_gated_release_leaves_the_history` in `tests/unit/core/records/test_releases.py` shows it.
