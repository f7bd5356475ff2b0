"""The server optimizers as the documentation defines them, in float64 with BLAS and LAPACK."""

import functools
import math

import numpy as np

from rookfl.core.config import FORMAT_VERSION, AdamConfig, AdaptiveConfig, AverageConfig, YogiConfig


def compute_reference_step(
    optimizer,
    shapes,
    parent,
    moments,
    mean,
    step_number,
    count=math.inf,
    norm=1.0,
    metrics=None,
    format_version=FORMAT_VERSION,
    coarse_copy=None,
    upload_encoding="float32",
):
    """Return the change to the flat model `parent`, and the next moments.

    `count` is the effective number of updates, `norm` their mean norm, and `metrics` the means that
    the devices reported. `coarse_copy` is `parent` as devices download it in int4 or int2.
    """
    if isinstance(optimizer, AverageConfig):
        velocity = optimizer.momentum * moments.get("velocity", 0) + mean
        return optimizer.learning_rate * velocity, {"velocity": velocity}
    if isinstance(optimizer, AdaptiveConfig):
        reference = _AdaptiveReference(
            optimizer, moments, step_number, metrics or {}, format_version
        )
        step = reference.compute_step(
            shapes, parent, mean, count, norm, coarse_copy, upload_encoding
        )
        return step, reference.state
    next_moments = {}
    update_moment = functools.partial(_update_moment, moments, next_moments, step_number)

    linear_decay = 1 - (step_number - 1) / optimizer.decay_rounds
    if isinstance(optimizer, AdamConfig):
        first = update_moment("first", mean, optimizer.beta1)
        squares, previous = mean**2, moments.get("second", 0)
        if isinstance(optimizer, YogiConfig):
            squares = previous + np.sign(squares - previous) * squares
        second = update_moment("second", squares, optimizer.beta2)
        rate = optimizer.learning_rate * min(1, step_number / optimizer.warmup_rounds)
        rate *= max(optimizer.min_rate_fraction, linear_decay)
        return rate * first / (np.sqrt(second) + optimizer.epsilon), next_moments

    layout = _list_tensors(shapes)
    tail = optimizer.tail_rate_fraction * min(1, optimizer.decay_rounds / step_number) ** 0.5
    fine_tune = moments.get("fine_tune", optimizer.fine_tune)
    if fine_tune is None:
        fine_tune = any(_is_trained(_reshape(parent[span], shape)) for _, shape, span in layout)
    next_moments["fine_tune"] = fine_tune
    directions, scales = [], []
    for name, shape, span in layout:
        delta = _reshape(mean[span], shape)
        is_wide = delta.shape[0] < delta.shape[1]
        direction = _compute_direction(
            optimizer, name, delta.T if is_wide else delta, update_moment
        )
        scale = np.sqrt(np.mean(parent[span] ** 2))
        if scale == 0 or min(delta.shape) == 1:
            scale = max(scale, 0.1)
        directions.append((direction.T if is_wide else direction).ravel())
        scales.append(np.full(delta.size, scale))
    direction, scale = np.concatenate(directions), np.concatenate(scales)
    averaging_rate = 0
    if optimizer.adaptive_rate:
        noise_factor = min(1, count / 1000) ** 0.5 if fine_tune else 1
        is_continued = np.sum(mean * scale * moments.get("direction", 0)) > 0
        change = 1.2 if is_continued else 1.2**-2
        gain = np.clip(moments.get("gain", 0) * change, 1, 4 / noise_factor)
        if fine_tune:
            averaging_rate = np.clip(moments.get("averaging_rate", 0.4 / change) * change, 0.01, 1)
            next_moments["averaging_rate"] = float(np.float32(averaging_rate))
        next_moments |= {"gain": float(np.float32(gain)), "direction": direction}
        tail = min(1, tail * noise_factor * gain)
    fraction = tail * min(1, step_number / 10) if fine_tune else max(tail, linear_decay)
    rate = optimizer.learning_rate * fraction
    rate /= max(1, sum(len(shape) >= 2 for shape in shapes.values()) / 3)
    return rate * scale * direction + averaging_rate * mean, next_moments


def compute_private_step(optimizer, shapes, parent, moments, mean, step_number, release):
    """Like `compute_reference_step`, for `whitened` in a private job of format 3."""
    is_declared = optimizer.fine_tune is False and release.is_initial_model
    state = {"fine_tune": optimizer.fine_tune or moments.get("fine_tune", not is_declared)}
    controlled = set(shapes) if state["fine_tune"] else set()
    if release.random_tensors is not None:
        controlled = set(shapes).difference(release.random_tensors)
    sizes = [int(np.prod(shape)) for shape in shapes.values()]
    is_controlled = np.repeat([name in controlled for name in shapes], sizes)
    progress = release.round_number / optimizer.decay_rounds
    tail = optimizer.tail_rate_fraction / max(1, progress) ** 0.5
    rate = optimizer.learning_rate * max(tail, 1 - progress + 1 / optimizer.decay_rounds)
    rates = np.full(mean.size, rate)
    if release.random_tensors is not None:
        rates *= (1 - optimizer.beta1**step_number) / (1 - optimizer.beta1**release.round_number)
    if controlled:
        limit = min(optimizer.learning_rate, 1.4 * rate)
        rate, gain, covariance = moments.get("control", (0, 0, 0))
        state["history"] = moments.get("history", 0) + np.zeros(mean.size)
        values = mean[is_controlled] / release.noise_deviation
        history = state["history"][is_controlled]
        variance = (1 - (9 / 64) ** (release.round_number - 1)) * 64 / 55
        power, error = values @ values, 1.5 * values.size**0.5
        signal = max(0, power - values.size * (1 + variance / 4) - error)
        agreement = np.sum(values * history) + values.size * covariance / 2 - 2 * error - signal / 5
        gain = 0.995 * gain + rate * max(0, agreement) / 8 / (power + 1) ** 0.5
        target = 0.2 * gain * (power + 1) ** 0.5 / (signal + values.size / 25 + 1)
        rate = np.clip(np.clip(target, rate / 1.3, rate * 1.08), limit / 100, limit / 4)
        covariance = 1 + 21 / 64 * covariance - 3 / 16 * variance
        state["control"] = np.float32([rate, gain, covariance]).astype(np.float64)
        state["history"][is_controlled] = np.float32(values + 7 / 8 * history)
        rates[is_controlled] = rate
    rates /= max(1, sum(len(shape) >= 2 for shape in shapes.values()) / 3)
    update_moment = functools.partial(_update_moment, moments, state, step_number)
    step = np.zeros(mean.size)
    tensors, deltas, steps = (_split_tall(shapes, vector) for vector in (parent, mean, step))
    for name, delta in deltas.items():
        minimum = 0.5 / max(25, len(delta)) ** 0.5 if delta.shape[1] > 1 else 0.1
        scale = np.clip(_compute_rms(tensors[name]), minimum, 1)
        steps[name][:] = scale * _compute_direction(optimizer, name, delta, update_moment)
    return rates * step, state


def _update_moment(moments, next_moments, step_number, key, value, beta):
    moment = beta * moments.get(key, 0) + (1 - beta) * value
    # Moments are stored in float32, and a matrix inverse amplifies that rounding.
    next_moments[key] = moment.astype(np.float32).astype(np.float64)
    return moment / (1 - beta**step_number)


class _AdaptiveReference:
    def __init__(self, config, previous, step_number, metrics, format_version):
        self._metrics, self._format_version = metrics, format_version
        self._config, self._previous, self._step_number = config, previous, step_number
        self.state = {}

    def compute_step(self, shapes, parent, mean, count, norm, coarse_copy, upload_encoding):
        config, step = self._config, np.zeros(mean.size)
        tensors, deltas, steps = (_split_tall(shapes, values) for values in (parent, mean, step))
        mean_norm = np.linalg.norm(mean) + 1e-100
        norm = min(norm, mean_norm * count**0.5)
        coherence = mean_norm / max(norm, mean_norm)
        count = max(count, (count - 1) / (1 - coherence**2 + 1e-6))
        has_bounds, amplification = self._format_version >= 5, 10 * min(count, 1e12) ** 0.5
        exempt = self._previous.get("exempt", ())
        if has_bounds and self._step_number == 1:
            exempt = self._list_untrained_tensors(tensors, deltas)
        self.state["exempt"] = exempt
        self.state["is_untrained"] = self._is_untrained(tensors)
        is_bounded = has_bounds and not self.state["is_untrained"]
        copies = [tensors] if coarse_copy is None else [tensors, _split_tall(shapes, coarse_copy)]
        device_decays = {}
        for name, delta in deltas.items():
            fits = [_estimate_device_decay(delta, copy[name], len(shapes[name])) for copy in copies]
            errors = [np.linalg.norm(delta - fit) for fit in fits]
            arguments = delta, fits[np.argmin(errors)], tensors[name], shapes[name]
            device_decays[name] = has_bounds * _add_rounded_decay(*arguments, upload_encoding)
        deltas = {name: delta - device_decays[name] for name, delta in deltas.items()}
        agreement, gains = self._measure_agreement(deltas)
        row_count = sum(len(delta) for delta in deltas.values() if delta.shape[1] > 1)
        total_slope, decays, scales = 1e-100, {}, {}
        for name, delta in deltas.items():
            rms = _compute_rms(tensors[name])
            if has_bounds:
                weighted_rms = _compute_rms(delta * tensors[name]) / (_compute_rms(delta) + 1e-100)
                rms = min(rms, max(1, 10 * weighted_rms))
            share = len(delta) / max(len(delta), row_count)
            scale = 0.38 * share**0.5
            if delta.shape[1] > 1:
                scale = 0.85 * max(rms, 0.12) ** 0.5 * share**0.375
            width_factor = min(1, 32 / delta.shape[1]) ** 0.5
            scale = max(scale * width_factor, _compute_rms(delta))
            has_limits = is_bounded and name not in exempt
            max_rms = amplification * _compute_rms(delta) if has_limits else math.inf
            scale = min(scale, 3 * rms + max_rms)
            powers = np.sum(delta**2, axis=1)
            if self._format_version >= 4 and powers.any():
                row_factor = np.clip(128 * np.sum((powers / powers.sum()) ** 2), 0.09, 1) ** 0.5
                scale, width_factor = scale * row_factor, width_factor * row_factor
            whitened, activities = self._whiten(name, delta, 0.003 * norm / mean.size**0.5)
            steps[name][:] = scale * self._add_momentum(name, whitened, count)
            previous_rms = self._previous.get("rate", [0])[0] * _compute_rms(steps[name])
            gains[name] = min(gains[name], max(1, max_rms / (previous_rms + 1e-100)))
            steps[name] *= gains[name]
            scale = scales[name] = gains[name] * scale
            decays[name] = min(1, gains[name] ** 2) * width_factor * activities * tensors[name]
            decays[name] *= delta.shape[1] > 1 or self._format_version < 4
            slope = max(0, np.sum(delta * whitened))
            total_slope += scale * slope
            slope = max(np.sum(delta * self.state[name, "first"]), 0.35 * slope)
            self._store((name, "gain"), [gains[name], scale, slope])

        safe_rate = min(0.025 * norm**2 / total_slope, 0.015)
        max_rate = 1000 * norm / (np.linalg.norm(step) + 1e-100)
        max_norm = amplification * np.linalg.norm(mean) if is_bounded else math.inf
        bounded_rate = max_norm / (np.linalg.norm(step) + 1e-100)
        rate = self._advance_rate(agreement, count, safe_rate, max_rate, bounded_rate)
        decay = min(1, config.weight_decay * rate**2)
        weight = max(6 / (5 + self._step_number), 0.08)
        late_fraction = 0.85 if self._format_version >= 4 else 0.65
        fraction = np.interp(self._step_number, [30, 50], [0.65, late_fraction])
        for name, matrix in steps.items():
            limits = math.inf
            if is_bounded and name not in exempt:
                squares, amplified = tensors[name] ** 2, amplification * np.abs(deltas[name])
                if (is_decayed := device_decays[name] != 0).any():
                    amounts = np.abs(device_decays[name][is_decayed])
                    amounts = np.maximum(amounts, _compute_rms(amounts))
                    bounds = 3000 * deltas[name][is_decayed] ** 2 / amounts
                    amplified[is_decayed] = np.minimum(amplified[is_decayed], bounds)
                sizes = np.minimum.outer(squares.mean(axis=1), squares.mean(axis=0)) ** 0.5
                limits = np.minimum(amplified, rate * gains[name] * (3 * sizes + amplified))
                decays[name] *= np.minimum(1, limits / (rate * scales[name] + 1e-100)) ** 2
            elif has_bounds:
                decays[name] *= np.minimum(
                    1, np.abs(deltas[name]) / _compute_decay_floors(deltas[name])
                )
            change = np.clip(rate * matrix - decay * decays[name], -limits, limits)
            distance = self._previous.get((name, "lag"), 0) + change
            self._store((name, "lag"), (1 - weight) * distance)
            matrix[:] = (1 - fraction) * change + fraction * weight * distance + device_decays[name]
        return step

    def _list_untrained_tensors(self, tensors, deltas):
        """Return the small random matrices and the constant vectors of a stalled model."""
        widths = {name: delta.shape[1] for name, delta in deltas.items() if delta.shape[1] > 1}
        sizes = {name: _compute_rms(tensor) for name, tensor in tensors.items()}
        changes = {name: _compute_rms(delta) for name, delta in deltas.items()}
        vectors = [name for name in deltas if name not in widths]
        bias = max(vectors, key=changes.get, default=None)
        stalled = [name for name in widths if changes[name] < 0.03 * changes.get(bias, 0)]
        small = [name for name in stalled if sizes[name] < 0.2 / widths[name] ** 0.5]
        small = [name for name in small if not _is_trained(tensors[name])]
        if len(stalled) <= len(widths) / 2 or sum(widths[name] >= 8 for name in small) < 2:
            return ()
        limit, class_count = 2 * max(map(sizes.get, small)), max(2, tensors[bias].size)
        is_trained = sizes[bias] > min(limit, 10 * changes[bias])
        if "accuracy" in self._metrics:
            is_trained = self._metrics["accuracy"] > 1 / class_count + 0.1
        if is_trained or abs(self._metrics.get("loss", 0) / math.log(class_count) - 1) >= 0.02:
            return ()
        errors = {name: min(sizes[name], _compute_rms(tensors[name] - 1)) for name in vectors}
        return (*small, *(name for name in vectors if errors[name] <= limit))

    def _is_untrained(self, tensors):
        if self._previous.get("is_untrained"):
            return True
        if self._step_number == 1 and len(self.state["exempt"]) == len(tensors):
            return True
        if self._step_number > 1 or not self._is_chance_level():
            return False
        return self._format_version < 5 or not any(map(_is_trained, tensors.values()))

    def _is_chance_level(self):
        accuracy, loss = self._metrics.get("accuracy", math.nan), self._metrics.get("loss", 0)
        if 0 < accuracy < 0.02:
            return abs(math.floor(math.log2(accuracy)) + 0.5 + 1.4427 * loss) < 3
        return accuracy == 0 and loss > 3.9

    def _advance_rate(self, agreement, count, safe_rate, max_rate, bounded_rate):
        config, accuracy = self._config, self._metrics.get("accuracy", math.nan)
        previous, age, _, first_accuracy = self._previous.get("rate", (0, 0, 0, accuracy))
        has_gained, has_risen = self._compare_loss(previous, count)
        credited = max(agreement, min(agreement + 0.5, 0.15)) if has_gained else agreement
        evidence = min(1, credited - 0.27 / count**0.5)
        if evidence > 0:
            rate = previous * min(16, (1 + 0.7 * evidence) / max(1 - evidence, 1e-9))
            if not accuracy > 2 * abs(first_accuracy) + 4 / count:
                rate = min(rate, previous + evidence * (0.04 + 0.7 * previous))
        else:
            tolerance = min(3 * previous, 1) / (1 + 50 / count)
            rate = previous / np.clip(1 + (-credited - tolerance) * (0.5 + 6 / count), 1, 3)
        if has_risen:
            rate = min(rate, previous / 2)
        progress = min(9, age / config.decay_rounds)
        fraction = max(1 - progress, config.tail_rate_fraction / max(1, progress) ** 0.5)
        scheduled = config.learning_rate * fraction / (1 + 250 / count) ** 0.5
        if self._step_number == 1 and 0 < accuracy < 0.02:
            is_fast = self._format_version >= 4 and self.state["is_untrained"]
            rate = (0.4 if is_fast and self._is_chance_level() else 0.03) * scheduled
        limit = min(scheduled, bounded_rate)
        rate = min(max(rate, min(safe_rate, 0.15 * scheduled)), limit, max_rate)
        speed = rate / (scheduled + 1e-100) * (1 + 2.5 * np.clip(-agreement, 0, 1))
        age += max(0.3, speed)
        self._store("rate", [rate, age, rate == limit, first_accuracy])
        return rate

    def _compare_loss(self, rate, count):
        """Return whether the loss is clearly below its start, and whether it exceeds its limit."""
        if "loss" not in self._metrics:
            self.state |= {key: value for key, value in self._previous.items() if key == "loss"}
            return False, False
        loss = float(np.float32(self._metrics["loss"]))
        start, last, limit = self._previous.get("loss", [loss] * 3)
        next_limit = max(limit, loss)
        if self._step_number <= 2:
            start = max(start, loss)
        elif limit < loss < limit + 0.05 * abs(loss):
            next_limit = 0.9 * limit + 0.1 * loss
        if 0 < loss < last / (1 + 10 * rate):
            start *= loss / last
        self._store("loss", [start, loss, next_limit])
        has_risen = self._step_number > 2 and (loss > limit or "loss" not in self._previous)
        return 0 < loss < start * (0.97 - count**-0.5), has_risen

    def _measure_agreement(self, deltas):
        if "rate" not in self._previous:
            return 0, dict.fromkeys(deltas, 1)
        gains, scales, before = np.array([self._previous[name, "gain"] for name in deltas]).T
        after = np.array([np.sum(d * self._previous[name, "first"]) for name, d in deltas.items()])
        agreement = scales @ after / (scales @ before + 1e-100)
        own = np.clip(after / (before + 1e-100), -1, 1)
        changes = 0.15 * (own - np.clip(agreement, -1, 1))
        changes += 0.25 * (own - 0.2) * np.where(own > 0.2, self._previous["rate"][2], gains > 1)
        gains = np.clip(gains * (2 + changes) / (2 - changes), 0.25, 1000)
        return agreement, dict(zip(deltas, gains, strict=True))

    def _whiten(self, name, delta, epsilon):
        powers = np.mean(delta**2, axis=1, keepdims=True)
        second = self._update_average((name, "second"), powers, 0.25)
        divisors = second + epsilon**2 + 0.04**2 * second.mean() + 1e-100
        rows = whitened = delta / divisors**0.5
        if rows.shape[1] > 1:
            is_two_sided = len(rows) <= 24 * rows.shape[1]
            whitened = self._decorrelate((name, 1), rows, rows, -0.5 if is_two_sided else -1)
            if is_two_sided:
                whitened = self._decorrelate((name, 0), whitened.T, rows.T, -0.5).T
        before, after = powers / divisors, np.mean(whitened**2, axis=1, keepdims=True) + 1e-100
        factors = np.minimum(before.sum() / after.sum(), 1.7**2 * before / after) ** 0.5
        return whitened * factors, second / divisors

    def _decorrelate(self, key, values, sample, exponent):
        result = np.empty(values.shape)
        for index, columns in enumerate(_list_blocks(values.shape[1])):
            gram = _correlate_columns(sample[:, columns], sample[:, columns])
            gram = self._update_average((*key, index), gram, self._config.beta2)
            eigenvalues, vectors = np.linalg.eigh(gram)
            factors = (eigenvalues + self._config.damping) ** exponent
            factors /= (abs(np.mean(factors**2 * eigenvalues)) + 1e-100) ** 0.5
            result[:, columns] = values[:, columns] @ (vectors * factors) @ vectors.T
        return result

    def _add_momentum(self, name, whitened, count):
        """Return the cautious momentum, multiplied by the gains of its column directions."""
        beta, previous = self._config.beta1, self._previous.get((name, "first"), 0 * whitened)
        momentum = self._update_average((name, "first"), whitened, beta)
        momentum += 0.6 * (1 - beta) * (whitened - momentum)
        step = np.clip(momentum + 3 * whitened, np.minimum(momentum, 0), np.maximum(momentum, 0))
        max_norm = 1.5 * np.linalg.norm(step)
        rate = 0.45 * min(1, self._step_number / 20) ** 2 * count / (count + 250)
        for index, columns in enumerate(_list_blocks(step.shape[1])):
            change = _correlate_columns(whitened[:, columns], previous[:, columns])
            identity, key = np.eye(len(change)), (name, "log_gain", index)
            change -= np.mean(np.diag(change)) * identity
            log_gain = 0.95 * self._previous.get(key, 0) + rate * change
            log_gain = np.linalg.solve(identity + 0.05 * log_gain @ log_gain, log_gain)
            self._store(key, log_gain)
            step[:, columns] @= np.linalg.matrix_power(identity + log_gain / 4, 4)
        return step * min(1, max_norm / (np.linalg.norm(step) + 1e-100))

    def _update_average(self, key, value, beta):
        weight = (1 - beta) / (1 - beta**self._step_number)
        average = (1 - weight) * self._previous.get(key, 0) + weight * value
        self._store(key, average)
        return average

    def _store(self, key, values):
        self.state[key] = np.asarray(values, np.float32).astype(np.float64)


def _compute_decay_floors(delta):
    return 0.01 * np.mean(delta**2, axis=1, keepdims=True) ** 0.5 + 1e-100


def _find_common_factor(factors, ratio):
    ordered = np.sort(factors[(factors > 0) & (factors < 0.05)])
    stops = np.searchsorted(ordered, ratio * ordered)
    common = max((ordered[i:stop] for i, stop in enumerate(stops)), key=len, default=())
    return math.nan if len(common) < 8 + 0.2 * len(ordered) else common[len(common) // 2]


def _fit_noisy_factors(ratios, spread):
    """Return the factor by which values shrink where they do, if hardly any grow by it."""
    factor = _find_common_factor(ratios.ravel()[:: 1 + 2 * (ratios.size >> 16)], spread)
    is_near = np.abs(np.log(np.abs(ratios / factor))) < math.log(spread)
    is_shrinking = is_near & (ratios > 0)
    is_decay = np.sum(is_near & (ratios < 0)) < 0.1 * np.sum(is_shrinking)
    return np.where(is_shrinking & is_decay, factor, 0)


def _fit_device_decay(delta, basis, axis_count, is_proportional):
    """Fit by the row or column with less noise, then by a common factor."""
    result, ratios, is_narrow = np.zeros(delta.shape), -delta / basis, min(delta.shape) < 8
    if is_narrow and is_proportional:
        factor = _find_common_factor(ratios, 1.1)
        result = np.where(np.abs(np.log(ratios / factor)) < math.log(1.1), factor, 0)
    max_factor = min(0.05, 2 * np.linalg.norm(delta) / np.linalg.norm(basis))
    least_noise = np.inf
    for axis, length in () if is_narrow else enumerate(delta.shape):
        sum_lines = functools.partial(np.sum, axis=axis, keepdims=True)
        factors = -sum_lines(delta * basis) / sum_lines(basis**2)
        noise = sum_lines((delta + factors * basis) ** 2) / sum_lines(delta**2)
        is_decayed = (factors > 0) & (factors < max_factor) & (noise < min(0.2, length / 160))
        result = np.where(is_decayed & (noise <= least_noise), factors, result)
        least_noise = np.where(is_decayed, noise, np.inf)
    if axis_count > 2 or (axis_count == 2 and is_narrow):
        result = np.where(result > 0, result, _fit_noisy_factors(ratios, 3))
        result = np.where((precise := _fit_noisy_factors(ratios, 1.1)) > 0, precise, result)
    return result


def _estimate_device_decay(delta, tensor, axis_count):
    """Return the better of a decay by a factor and, with 2 or more axes, one by an amount."""
    rms = _compute_rms(tensor)
    signs = np.where(np.abs(tensor) > 0.05 * rms, rms * np.sign(tensor), 0)
    with np.errstate(divide="ignore", invalid="ignore"):
        decays = [-tensor * _fit_device_decay(delta, tensor, axis_count, True)]
        factors = _fit_device_decay(delta, signs, axis_count, False)
    if axis_count > 1 and factors.any():
        is_small = np.abs(delta) < 1.1 * rms * factors.max()
        decays.append(np.where((signs == 0) & is_small, delta, -factors * signs))
    return min(decays, key=lambda decay: np.linalg.norm((delta - decay)[signs != 0]))


def _add_rounded_decay(delta, fit, tensor, shape, upload_encoding):
    """Return `fit`, with the whole delta of each slice that only shrinks, up to its rounding."""
    fraction = {"int8": 1 / 127, "int4": 1 / 7, "int2": 0.7}.get(upload_encoding)
    if fraction is None:
        return fit
    offsets = np.arange(delta.size)
    order = _split_tall({"": shape}, offsets)[""]
    flat = np.empty((3, delta.size))
    flat[:, order] = delta, fit, tensor
    delta, decay, tensor = flat
    remainder, signs = delta - decay, np.sign(delta * tensor)
    scales = np.pad(np.abs(remainder), (0, -delta.size % 128)).reshape(-1, 128).max(axis=1)
    for axis in (axis for axis, length in enumerate(shape) if 1 < length < delta.size):
        rows = offsets.reshape(shape).swapaxes(0, axis).reshape(shape[axis], -1)
        values, changes, width = tensor[rows], remainder[rows], rows.shape[1]
        factors = np.vecdot(changes, values) / (np.vecdot(values, values) + 1e-100)
        errors = np.linalg.norm(changes - factors[:, None] * values, axis=1)
        limit = fraction if width >= 8 else min(fraction, 0.07 * width)
        rows = rows[errors <= limit * np.linalg.norm(scales[rows // 128], axis=1)]
        shrinking, growing = (rows[(signs[rows] != sign).all(axis=1)] for sign in (1, -1))
        if signs[growing].sum() < 0.1 * -signs[shrinking].sum():
            decay[shrinking] = delta[shrinking]
    return decay[order]


def _list_blocks(column_count):
    count = math.ceil(column_count / 64)
    return np.split(np.arange(column_count), np.arange(1, count) * column_count // count)


def _correlate_columns(left, right):
    product = left.T @ right / (np.linalg.norm(left) * np.linalg.norm(right) + 1e-100)
    return len(product) * (product + product.T) / 2


def _list_tensors(shapes):
    layout, stop = [], 0
    for name, shape in sorted(shapes.items()):
        layout.append((name, shape, slice(stop, stop := stop + math.prod(shape))))
    return layout


def _split_tall(shapes, values):
    layout = [item for item in _list_tensors(shapes) if math.prod(item[1])]
    views = {name: _reshape(values[span], shape) for name, shape, span in layout}
    return {name: view.T if len(view) < view.shape[1] else view for name, view in views.items()}


def _compute_rms(values):
    return np.sqrt(np.mean(np.square(values, dtype=np.float64)))


def _invert_damped(gram, damping):
    return np.linalg.inv(np.eye(len(gram)) + gram / (np.mean(np.diag(gram)) or 1) / damping)


def _reshape(values, shape):
    sides = [(math.prod(shape[:i]), math.prod(shape[i:])) for i in range(len(shape) + 1)]
    return values.reshape(min(sides, key=sum))


def _is_trained(matrix):
    columns = matrix if matrix.shape[0] < matrix.shape[1] else matrix.T
    units = _divide_rows(columns, np.sum(columns**2, axis=1, keepdims=True))
    statistic = pair_count = 0
    for block in np.split(units, range(64, len(units), 64)):
        statistic += units.shape[1] * np.sum(np.triu(block @ block.T, 1) ** 2)
        pair_count += math.comb(np.count_nonzero(block.any(axis=1)), 2)
    return statistic > 1.25 * pair_count + 60


def _compute_direction(optimizer, name, delta, update_moment):
    normalized = _divide_rows(delta, np.mean(delta**2, axis=1, keepdims=True))
    whitened = np.empty(delta.shape)
    for start in range(0, delta.shape[1], 64):
        columns = slice(start, start + 64)
        block = normalized[:, columns]
        gram = update_moment((name, start), block.T @ block, optimizer.beta2)
        whitened[:, columns] = delta[:, columns] @ _invert_damped(gram, optimizer.damping)
    powers = np.mean(whitened**2, axis=1, keepdims=True)
    second = update_moment((name, "second"), powers, optimizer.beta2)
    return update_moment((name, "first"), _divide_rows(whitened, second), optimizer.beta1)


def _divide_rows(matrix, powers):
    return matrix / np.sqrt(np.where(powers > 0, powers, 1))
