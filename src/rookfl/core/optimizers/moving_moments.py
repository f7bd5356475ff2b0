"""The steps of batch normalization's moving means and variances (docs/optimizers.md).

A device moves such a moment by a share of its error that the server does not know, while the
default optimizer moves the weights many times as far as a device does. A step with the gain g
leaves `1 - g * share` of the mean delta, so two rounds' deltas measure the gain that leaves none.
"""

import numpy as np

from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.whitening import compute_inner_product
from rookfl.tensors import Tensors, is_float_tensor
from rookfl.tensors.role_inference import Roles, get_lower_bound, is_moving_moment

# It holds the gain and then the last mean delta of each moment, in the order of their names.
_STATE_KEY = "moving_moments"
# The true moment moves with the weights, so its deltas can agree although the gain is sufficient.
_MAX_AGREEMENT = 0.5
_MAX_GAIN = 8.0
# The gain lowers a variance by at most this fraction, since a variance near 0 ruins the output.
_MAX_VARIANCE_DECREASE = 0.75
# A normalization adds at least this to its variance, so the rounding of a smaller one is ignored.
_VARIANCE_EPSILON = 1e-5


def amplify_moving_moments(
    model: Tensors, roles: Roles, steps: Tensors, state: Tensors
) -> tuple[Tensors, Tensors]:
    """Return the steps and the state's entries of the moments, whose mean deltas are in `steps`."""
    names = [
        name
        for name in sorted(model)
        if roles[name] == "averaged" and is_float_tensor(model[name]) and is_moving_moment(name)
    ]
    if not names:
        return {}, {}
    stops = np.cumsum([1 + model[name].size for name in names])
    stored = state.get(_STATE_KEY, np.zeros(0, np.float32))
    # The entry is absent at first, and has another size after a change of the roles.
    stored = stored.copy() if stored.size == stops[-1] else np.zeros(stops[-1], np.float32)
    amplified = {}
    for name, entry in zip(names, np.split(stored, stops[:-1]), strict=True):
        delta, previous = np.array(steps[name], float).reshape(1, -1), entry[None, 1:]
        power = compute_inner_product(previous.astype(float), previous)
        agreement = min(compute_inner_product(delta, previous) / (power + TINY), _MAX_AGREEMENT)
        gain = min(float(entry[0]) / (1 - agreement), _MAX_GAIN)
        if get_lower_bound(name, "averaged", model) is not None:
            decreases = -steps[name] / (model[name].astype(float) + _VARIANCE_EPSILON)
            gain = min(gain, _MAX_VARIANCE_DECREASE / float(decreases.max(initial=TINY)))
        gain = max(gain, 1.0)
        entry[0], entry[1:], amplified[name] = gain, delta, gain * steps[name]
    return amplified, {_STATE_KEY: stored}
