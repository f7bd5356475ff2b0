"""Today's noise filter against optimized BLTs with more buffers (journal/private-accuracy.md)."""

import numpy as np
from scipy.linalg import toeplitz
from scipy.optimize import minimize
from scipy.signal import lfilter
from scipy.special import expit

ROUND_COUNT = 200


def create_coefficients(scales, decays):
    powers = np.power.outer(decays, np.arange(ROUND_COUNT - 1))
    return np.concatenate([[1], scales @ powers])


def compute_error(coefficients, separation, retention):
    """Return the RMS noise of a sum that decays by `retention` per round, at one epsilon."""
    impulse = np.eye(ROUND_COUNT)[0]
    pattern = np.arange(ROUND_COUNT) % separation == 0
    sensitivity = np.linalg.norm(toeplitz(coefficients, impulse) @ pattern)
    response = lfilter([1], [1, -retention], lfilter([1], coefficients, impulse))
    return sensitivity * np.sqrt(np.mean(np.cumsum(response**2)))


def optimize_buffers(buffer_count, separation, retention):
    """Return the scales and the decays."""

    def compute_loss(parameters):
        coefficients = create_coefficients(*np.split(expit(parameters), 2))
        return np.log(compute_error(coefficients, separation, retention))

    start = np.concatenate([-1.5 - np.arange(buffer_count), 1 + 1.5 * np.arange(buffer_count)])
    return np.split(expit(minimize(compute_loss, start).x), 2)


if __name__ == "__main__":
    for separation, retention in (200, 1.0), (200, 0.95), (50, 1.0), (50, 0.95):
        filters = [([0.0], [0.0]), ([0.5], [0.875])]
        filters += [optimize_buffers(count, separation, retention) for count in (1, 2, 4)]
        errors = [
            compute_error(create_coefficients(*map(np.array, item)), separation, retention)
            for item in filters
        ]
        print(f"| {separation} | {retention} |", " | ".join(f"{x:.2f}" for x in errors), "|")
        print("two buffers:", np.round(filters[3], 4).tolist())
