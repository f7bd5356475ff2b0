"""The part of a mean delta that the default optimizer takes for the devices' penalty."""

import math

import numpy as np


def estimate_penalty(delta, values, shape, upload_encoding, count, grid_error):
    """`delta`, `values` and the result are flat."""
    if not delta.size:
        return delta
    if delta.size < 8 * max(shape, default=1):
        return fit_common_penalty(delta, values, grid_error)
    penalty, best_shares, candidates = np.zeros(delta.size), np.zeros(delta.size), []
    tensor_rms, max_amount = np.mean(values**2) ** 0.5, 2 * np.mean(delta**2) ** 0.5
    for rows in _list_slices(shape):
        changes, weights = delta[rows], values[rows]
        rms = np.mean(weights**2, axis=1, keepdims=True) ** 0.5
        amounts, factors = _fit_rows(changes, weights, np.abs(weights) > 0.05 * rms)
        fits = _evaluate_penalty(changes, weights, amounts, factors, 0.05 * rms)
        residuals = np.sum((changes - fits) ** 2, axis=1, keepdims=True)
        powers = np.sum(changes**2, axis=1, keepdims=True)
        shares = 1 - (residuals + 1e-300) / (powers + 1e-300)
        is_best = (shares > 1 - min(0.2, rows.shape[1] / 160)) & (shares > best_shares[rows])
        is_best &= amounts + factors * rms < 0.05 * np.maximum(rms, tensor_rms)
        is_best &= (amounts < max_amount) & (factors * tensor_rms < max_amount)
        penalty[rows[is_best]] = fits[is_best]
        best_shares[rows] = np.where(is_best, shares, best_shares[rows])
        products, copy_error = changes * weights, 0.12 * np.maximum(rms, tensor_rms) + grid_error
        growth, shrinkage = (np.maximum(0, sign * products).sum(axis=1) for sign in (1, -1))
        is_flipped = ((products <= 0) | (np.abs(weights) < copy_error)).all(axis=1)
        is_flipped &= growth < 0.02 * shrinkage
        excesses = residuals**0.5 - copy_error / (rms + 1e-100) * powers**0.5
        counts = (products < 0).sum(axis=1), (products > 0).sum(axis=1) * ~is_flipped
        candidates.append((rows, excesses.ravel(), *counts))
    errors = _find_block_scales(delta - penalty) + _find_block_scales(delta) / count**0.5
    errors *= {"int8": 1 / 127, "int4": 1 / 7, "int2": 0.7}.get(upload_encoding, 0)
    for rows, excesses, shrinking, growing in candidates:
        is_within = (excesses <= np.linalg.norm(errors[rows], axis=1)) & (shrinking * growing == 0)
        is_sparse = is_within & (shrinking + growing < 8)
        is_one_sided = np.sum(growing[is_sparse] > 0) < 8 + 0.3 * np.sum(shrinking[is_sparse] > 0)
        rows = rows[is_within & (shrinking >= (1 if is_one_sided else 8))]
        penalty[rows] = delta[rows]
    return penalty


def _list_slices(shape):
    """Return the offsets of each axis's slices, and of the most nearly square matrix's lines."""
    size = math.prod(shape)
    offsets = np.arange(size)
    sides = min(((math.prod(shape[:i]), math.prod(shape[i:])) for i in range(len(shape))), key=sum)
    views = [np.moveaxis(offsets.reshape(shape), axis, 0) for axis in range(len(shape))]
    views += [offsets.reshape(sides), offsets.reshape(sides).T]
    return [view.reshape(len(view), -1) for view in views if 1 < len(view) <= size / 8]


def _find_block_scales(values):
    blocks = np.pad(np.abs(values), (0, -values.size % 128)).reshape(-1, 128)
    return blocks.max(axis=1)[np.arange(values.size) // 128]


def _fit_rows(changes, weights, is_fitted):
    """Regress each row's shrinkage on the magnitude, with no negative coefficient."""

    def average_rows(values):
        total = np.sum(values * is_fitted, axis=1, keepdims=True)
        return total / np.maximum(1, is_fitted.sum(axis=1, keepdims=True))

    x, y = np.abs(weights), -changes * np.sign(weights)
    variances = average_rows((x - average_rows(x)) ** 2)
    slopes = average_rows((x - average_rows(x)) * y) / (variances + 1e-100)
    intercepts = average_rows(y) - slopes * average_rows(x)
    is_proportional = (intercepts <= 0) | (variances <= 1e-9 * average_rows(x**2))
    amounts = np.where(slopes > 0, intercepts, np.maximum(0, average_rows(y)))
    factors = np.where(is_proportional, average_rows(x * y) / (average_rows(x**2) + 1e-100), slopes)
    return np.where(is_proportional, 0, amounts), np.maximum(0, factors)


def _evaluate_penalty(changes, weights, amounts, factors, min_magnitude):
    uncertain = np.clip(changes + factors * weights, -1.1 * amounts, 1.1 * amounts)
    is_certain = np.abs(weights) > min_magnitude
    return np.where(is_certain, -amounts * np.sign(weights), uncertain) - factors * weights


def fit_common_penalty(delta, values, grid_error, min_count=8):
    sample = np.arange(0, delta.size, 1 + 2 * (delta.size // 4096))
    sample = sample[delta[sample] * values[sample] != 0]
    if not sample.size:
        return np.zeros(delta.size)
    median = np.median(np.abs(values[sample]))
    shrinkages = -delta[sample] * np.sign(values[sample])
    for tolerance in (0.02, 0.1, 0.3):
        clusters = []
        for offset in (x * 2.0**power * median for power in range(-11, 8) for x in (1, 1.4)):
            ratios = shrinkages / (offset + np.abs(values[sample])) * (offset + median) / median
            ordered = np.sort(ratios[ratios > 0])
            counts = np.searchsorted(ordered, (1 + tolerance) * ordered) - np.arange(ordered.size)
            neighbors = np.searchsorted(ordered, 3 * ordered) - np.searchsorted(
                ordered, ordered / 3
            )
            counts *= (ordered < 0.05) & (counts >= min_count + 2 * tolerance * neighbors)
            if counts.any():
                lower = ordered[counts.argmax()]
                is_near = (lower <= np.abs(ratios)) & (np.abs(ratios) < (1 + tolerance) * lower)
                if np.sum(is_near & (ratios < 0)) < 0.3 * counts.max():
                    clusters.append(sample[is_near & (ratios > 0)])
        if clusters:
            members = max(clusters, key=len)[None]
            amount, factor = _fit_rows(delta[members], values[members], members >= 0)
            fits = _evaluate_penalty(
                delta, values, amount[0], factor[0], 0.05 * median + grid_error
            )
            fits += np.clip(delta - fits, -factor[0] * grid_error, factor[0] * grid_error)
            limits = 0.5 * (amount[0] + factor[0] * np.maximum(np.abs(values), median))
            return np.where(np.abs(delta - fits) <= limits, fits, 0)
    return np.zeros(delta.size)
