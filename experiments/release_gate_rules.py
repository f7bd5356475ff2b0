"""Pass rates of the gate rules in journal/releases.md, with normally distributed differences."""

import numpy as np

TRIAL_COUNT = 20_000
TOLERANCE = 0.02
# The standard deviation of one device's difference, relative to the baseline's mean.
DEVIATION = 0.15
SHARES = 1 / np.arange(1, 11) / np.sum(1 / np.arange(1, 11))
# The relative worsening in each locale.
CASES = {
    "equal": np.zeros(10),
    "1% better": np.full(10, -0.01),
    "5% better": np.full(10, -0.05),
    "1% worse": np.full(10, 0.01),
    "3% worse": np.full(10, 0.03),
    "one locale 5% worse": np.where(np.arange(10) == 3, 0.05, -0.03),
}

generator = np.random.default_rng(0)
print("| Devices | Rule |", " | ".join(CASES), "|")
for device_count in (3600, 200):
    errors = DEVIATION / np.sqrt(device_count * SHARES)
    noise = errors * generator.normal(size=(TRIAL_COUNT, 1, len(SHARES)))
    locale_means, is_large = np.array([*CASES.values()]) + noise, SHARES >= 0.05
    means = np.dstack([locale_means @ SHARES, locale_means[..., is_large]])
    margins = 1.96 * np.append(DEVIATION / np.sqrt(device_count), errors[is_large])
    is_insignificant = (means - margins <= 0).all(-1)
    is_bounded = means + margins <= TOLERANCE
    rules = {
        "means": (means <= 0).all(-1),
        "significance": is_insignificant,
        "non-inferiority": is_bounded.all(-1),
        "combined": is_insignificant & is_bounded[..., 0] & (means <= TOLERANCE).all(-1),
    }
    for name, passes in rules.items():
        print(f"| {device_count} | {name} |", " | ".join(f"{r:.0%}" for r in passes.mean(0)), "|")
