"""The default optimizer from a chance-level start, with other rules, for many settings at once."""

import math
from types import SimpleNamespace

import torch
from torch.nn import functional

from experiments.batched_search.tasks import DEVICE

UPDATE_COUNT = 1500
# The default, the scale in which the search moves it, and one step on that scale.
SETTINGS = {
    "learning_rate": (1.1, "log", 0.2),
    "decay_rounds": (38, "log", 0.15),
    "first_fraction": (0.4, "logit", 0.5),
    "age_per_overshoot": (2.5, "log", 0.4),
    "beta1": (0.6, "logit", 0.3),
    "nesterov": (0.6, "linear", 0.3),
    "caution": (3, "log", 0.8),
    "beta2": (0.7, "logit", 0.5),
    "row_beta": (0.25, "logit", 0.8),
    "row_epsilon": (0.04, "log", 0.6),
    "max_row_amplification": (1.7, "log", 0.3),
    "tall_row_exponent": (0, "linear", 0.08),
    "column_exponent": (1, "linear", 0.3),
    "vector_exponent": (0.25, "linear", 0.15),
    "tall_beta1": (0.6, "logit", 0.4),
    "damping": (0.012, "log", 0.6),
    "tall_damping": (0.012, "log", 0.8),
    "second_tall_damping": (0.012, "log", 1.2),
    "second_damping": (1000, "log", 2),
    "row_damping": (0.012, "log", 1.5),
    "element_exponent": (1, "linear", 0.25),
    "tall_element_exponent": (0, "linear", 0.25),
    "element_beta": (0.85, "logit", 0.5),
    "element_damping": (0.2, "log", 0.7),
    "history_strength": (1e-4, "log", 0.8),
    "tall_history_strength": (1e-4, "log", 0.8),
    "column_gain_rate": (0.45, "log", 0.6),
    "column_gain_warmup": (20, "log", 0.4),
    "equalization": (0.15, "log", 0.5),
    "gain_increase": (0.25, "log", 0.5),
    "gain_threshold": (0.2, "linear", 0.1),
    "vector_scale": (0.38, "log", 0.4),
    "tall_scale": (1, "log", 0.25),
    "share_exponent": (0.375, "linear", 0.08),
    "vector_share_exponent": (0.5, "linear", 0.15),
    "rms_exponent": (0.5, "linear", 0.15),
    "width_exponent": (0.5, "linear", 0.15),
    "reference_row_count": (128, "log", 0.6),
    "relative_step": (2, "log", 0.4),
    "weight_decay": (0.19, "log", 0.35),
    "decay_saturation": (0, "linear", 0.5),
    "tall_decay": (1, "log", 0.5),
    "average_fraction": (0.65, "logit", 0.4),
    "average_order": (6, "log", 0.25),
    # The search leaves the others alone.
    "tail_rate_fraction": (0.32, "log", 0),
    "late_fraction": (0.85, "logit", 0),
    "publishes_average": (1, "linear", 0),
    "estimates_priors": (1, "linear", 0),
    "history_length": (6, "linear", 0),
    "triple_count": (1, "linear", 0),
    "spacing": (3, "linear", 0),
}
_MAX_HISTORY_LENGTH = 6


def compute_power(values):
    return values.square().mean((1, 2), keepdim=True) + 1e-30


def sum_products(left, right):
    return (left * right).sum((1, 2), keepdim=True)


def view_tall(tensor):
    matrix = tensor.reshape(len(tensor), tensor.shape[1], -1)
    return matrix if matrix.shape[1] >= matrix.shape[2] else matrix.mT


def split_blocks(matrix):
    count = -(-matrix.shape[2] // 64)
    padded = functional.pad(matrix, (0, -matrix.shape[2] % count))
    return padded.unflatten(2, (count, -1)).transpose(1, 2)


def multiply_blocks(matrix, blocks):
    return (
        (split_blocks(matrix) @ blocks.float()).transpose(1, 2).flatten(2)[..., : matrix.shape[2]]
    )


def correlate_blocks(left, right):
    left, right = split_blocks(left), split_blocks(right)
    norms = left.norm(dim=(2, 3), keepdim=True) * right.norm(dim=(2, 3), keepdim=True)
    product = (left.mT @ right * (left.shape[3] / (norms + 1e-30))).double()
    return (product + product.mT) / 2


def compute_inverse_root(gram, damping):
    identity = torch.eye(gram.shape[3], device=DEVICE, dtype=gram.dtype)
    remainder = gram + damping[..., None].clamp(min=2e-3) * identity
    remainder, root = remainder / remainder.norm(dim=(2, 3), keepdim=True), identity
    bound = 3e-3
    while bound < 0.999:
        square = 3 / (1 + bound + bound * bound)
        scale = math.sqrt(square) / 2
        factor = torch.add(3 * scale * identity, root @ remainder, alpha=-square * scale)
        remainder, root = remainder @ factor, factor @ root
        bound *= scale * (3 - square * bound * bound)
    return root


def normalize_multiplier(multiplier, gram):
    power = (multiplier @ gram * multiplier).sum((2, 3), keepdim=True) / gram.shape[3]
    return multiplier / (power.abs() + 1e-60).sqrt()


class BatchedOptimizer:
    def __init__(self, arms, model):
        self.settings = SimpleNamespace()
        for key, (default, _, _) in SETTINGS.items():
            values = torch.tensor([float(arm.get(key, default)) for arm in arms], device=DEVICE)
            setattr(self.settings, key, values[:, None, None])
        self.iterate = {name: x.expand(len(arms), *x.shape).clone() for name, x in model.items()}
        self.average = {name: x.clone() for name, x in self.iterate.items()}
        self.state, self.step_number = {}, 0
        shapes = [view_tall(x).shape for x in self.iterate.values()]
        self._row_count = sum(shape[1] for shape in shapes if shape[2] > 1)
        self.rate = self._age = self._is_limited = 0 * self.settings.beta1

    def mix_model(self, is_published=False):
        settings, progress = self.settings, min(max((self.step_number - 30) / 20, 0), 1)
        fraction = settings.average_fraction.lerp(settings.late_fraction, progress)
        fraction = fraction.maximum(settings.publishes_average * is_published)
        return {
            name: x.lerp(self.average[name], fraction.view(-1, *[1] * (x.ndim - 1)))
            for name, x in self.iterate.items()
        }

    def _update_average(self, key, values, beta):
        weight = ((1 - beta) / (1 - beta**self.step_number)).view(-1, *[1] * (values.ndim - 1))
        self.state[key] = self.state.get(key, values).lerp(values, weight.to(values.dtype))
        return self.state[key]

    def _measure_agreement(self, deltas):
        if self.step_number == 1:
            return 0 * self.rate, dict.fromkeys(deltas, 1 + 0 * self.rate)
        settings = self.settings
        gains, scales, slopes = torch.stack([self.state[name, "gain"] for name in deltas], 1)
        after = torch.stack([sum_products(x, self.state[n, "first"]) for n, x in deltas.items()])
        agreement = (scales * after).sum(0) / ((scales * slopes).sum(0) + 1e-30)
        own = (after / (slopes + 1e-30)).clamp(-1, 1)
        excess = own - settings.gain_threshold
        changes = settings.equalization * (own - agreement.clamp(-1, 1))
        changes += settings.gain_increase * excess * self._is_limited.where(excess > 0, gains > 1)
        return agreement, dict(zip(deltas, (gains * changes.exp()).clamp(0.25, 1e3), strict=True))

    def _advance_rate(self, agreement, loss):
        settings, previous, count = self.settings, self.rate, UPDATE_COUNT
        if self.step_number <= 2:
            self._first_loss = self._max_loss = loss.maximum(getattr(self, "_max_loss", loss))
        credited = agreement.maximum((agreement + 0.5).clamp(max=0.15))
        credited = credited.where(loss < self._first_loss * (0.97 - count**-0.5), agreement)
        evidence = (credited - 0.27 / count**0.5).clamp(max=0.99)
        tolerance = (3 * previous).clamp(max=1) / (1 + 50 / count)
        rate = previous * ((1 + 0.7 * evidence) / (1 - evidence)).clamp(max=16)
        rate = rate.where(evidence > 0, previous / (1 - 0.5 * (credited + tolerance)).clamp(1, 3))
        rate = rate.where(loss <= self._max_loss, rate.minimum(previous / 2))
        self._max_loss = self._max_loss.maximum(loss)
        progress = (self._age / settings.decay_rounds).clamp(max=9)
        fraction = (1 - progress).maximum(
            settings.tail_rate_fraction / progress.clamp(min=1) ** 0.5
        )
        scheduled = settings.learning_rate * fraction / math.sqrt(1 + 250 / count)
        rate = settings.first_fraction * scheduled if self.step_number == 1 else rate
        self.rate = rate.clamp(min=0.015).minimum(scheduled)
        self._is_limited = (self.rate == scheduled).float()
        speed = 1 + settings.age_per_overshoot * (-agreement).clamp(0, 1)
        self._age = self._age + (speed * self.rate / scheduled).clamp(min=0.3)

    def _decorrelate_matrix(self, name, values, is_tall):
        settings, powers = self.settings, values.square().mean(1, keepdim=True)
        factors = (powers / compute_power(values) + 0.0016) ** (-settings.column_exponent / 2)
        rows = values = values * factors
        squares = self._update_average((name, "element"), rows.square(), settings.element_beta)
        squares = squares / (squares.mean((1, 2), keepdim=True) + 1e-30)
        exponent = settings.tall_element_exponent if is_tall else settings.element_exponent
        gram = self._update_average((name, "gram"), correlate_blocks(rows, rows), settings.beta2)
        dampings = settings.damping, settings.second_damping
        if is_tall:
            dampings = settings.tall_damping, settings.second_tall_damping
        else:
            row_gram = correlate_blocks(rows.mT, rows.mT)
            row_gram = self._update_average((name, "row_gram"), row_gram, settings.beta2)
            root = compute_inverse_root(row_gram, settings.row_damping)
            values = multiply_blocks(values.mT, normalize_multiplier(root, row_gram)).mT
        first, second = compute_inverse_root(torch.cat([gram, gram]), torch.cat(dampings)).chunk(2)
        values = multiply_blocks(values, normalize_multiplier(first @ second, gram))
        values = values * (squares + settings.element_damping) ** (-exponent / 2)
        strength = settings.tall_history_strength if is_tall else settings.history_strength
        return self._remove_oscillations(name, values, strength)

    def _remove_oscillations(self, name, values, strength):
        """Precondition each row by the inverse covariance of its own last differences."""
        values = values / (compute_power(values) * values.shape[2]).sqrt()
        history = [values, *self.state.get((name, "history"), [])][: _MAX_HISTORY_LENGTH + 1]
        self.state[name, "history"] = history
        if len(history) < 3 or strength.max() < 1e-3:
            return values
        vectors = []
        # Each Sherman-Morrison update adds one difference to the covariance.
        for index in range(len(history) - 1):
            vector = sample = history[index] - history[index + 1]
            for other, factor in vectors:
                vector = vector - other * (factor * (other * sample).sum(2, keepdim=True))
            weight = strength * (index < self.settings.history_length)
            factor = weight / (1 + weight * (vector * sample).sum(2, keepdim=True))
            vectors.append((vector, factor))
            values = values - vector * (factor * (vector * history[0]).sum(2, keepdim=True))
        return values

    def _apply_column_gain(self, name, step, correlations):
        settings, identity = self.settings, torch.eye(correlations.shape[3], device=DEVICE)
        mean = correlations.diagonal(0, 2, 3).mean(2)[..., None, None]
        warmup = (self.step_number / settings.column_gain_warmup).clamp(max=1)
        rate = (settings.column_gain_rate * warmup**2 / (1 + 250 / UPDATE_COUNT))[..., None]
        log_gain = 0.95 * self.state.get((name, "log"), 0) + rate * (correlations - mean * identity)
        log_gain = torch.linalg.solve_ex(identity + 0.05 * log_gain @ log_gain, log_gain)[0]
        self.state[name, "log"] = log_gain
        result = multiply_blocks(step, torch.linalg.matrix_power(identity + log_gain / 4, 4))
        return result * (1.5 * (compute_power(step) / compute_power(result)).sqrt()).clamp(max=1)

    def _compute_step(self, name, delta, parameters, gain):
        settings, rate, (_, row_count, width) = self.settings, self.rate, delta.shape
        is_tall, powers = row_count > 24 * width, delta.square().mean(2, keepdim=True)
        second = self._update_average((name, "second"), powers, settings.row_beta)
        divisors = second + settings.row_epsilon**2 * second.mean(1, keepdim=True) + self._epsilon
        values = delta / divisors.sqrt()
        if width > 1:
            values = self._decorrelate_matrix(name, values, is_tall)
            before, after = powers / divisors, values.square().mean(2, keepdim=True) + 1e-30
            factor = before.sum(1, keepdim=True) / after.sum(1, keepdim=True)
            values *= factor.minimum(settings.max_row_amplification**2 * before / after).sqrt()
        if is_tall:
            exponent = settings.tall_row_exponent if width > 1 else settings.vector_exponent
            scaled = values * (divisors / divisors.mean(1, keepdim=True)) ** (exponent / 2)
            values = scaled * (compute_power(values) / compute_power(scaled)).sqrt()
        beta = settings.tall_beta1 if is_tall and width > 1 else settings.beta1
        previous = self.state.get((name, "first"), 0 * values)
        first = self._update_average((name, "first"), values, beta)
        step = first.lerp(values, settings.nesterov * (1 - beta))
        step = (step + settings.caution * values).clamp(step.clamp(max=0), step.clamp(min=0))
        share = row_count / max(row_count, self._row_count)
        shares = powers / (powers.sum(1, keepdim=True) + 1e-30)
        factor = (settings.reference_row_count * sum_products(shares, shares)).clamp(0.09, 1).sqrt()
        scale, decay = settings.vector_scale * share**settings.vector_share_exponent, 0
        if width > 1:
            step = self._apply_column_gain(name, step, correlate_blocks(values, previous))
            factor = factor * min(1, 32 / width) ** settings.width_exponent
            rms = compute_power(parameters).sqrt().clamp(min=0.12)
            scale = 0.85 * 0.3**0.5 * (rms / 0.3) ** settings.rms_exponent
            scale = scale * share**settings.share_exponent * settings.tall_scale**is_tall
            decay = (settings.weight_decay * settings.tall_decay**is_tall * rate**2).clamp(max=1)
            decay = decay / (1 + settings.decay_saturation * rate**2)
            decay = decay * gain.clamp(max=1) ** 2 * factor * second / divisors
        scale = gain * scale * factor
        slope = sum_products(delta, first).maximum(0.35 * sum_products(delta, values).clamp(min=0))
        self.state[name, "gain"] = torch.stack([gain, scale, slope])
        sizes = [parameters.square().mean(axis, keepdim=True).sqrt() for axis in (1, 2)]
        limits = settings.relative_step * torch.minimum(*sizes) + 390 * delta.abs()
        limits = rate * gain * limits * (delta != 0)
        decay = decay * (limits / (rate * scale)).clamp(max=1) ** 2
        return (rate * scale * step - decay * parameters).clamp(-limits, limits).nan_to_num()

    def apply_gradients(self, gradients, losses):
        self.step_number += 1
        model = self.mix_model()
        deltas = {name: -0.3 * view_tall(gradient) for name, gradient in gradients.items()}
        norm = 0.1 if self.step_number == 1 else 0.6
        self._epsilon = (0.003 * norm) ** 2 / sum(x[0].numel() for x in deltas.values())
        agreement, gains = self._measure_agreement(deltas)
        self._advance_rate(agreement, losses[:, None, None])
        order = self.settings.average_order
        weight = (order / (order - 1 + self.step_number)).clamp(min=0.08)
        for name, delta in deltas.items():
            iterate = view_tall(self.iterate[name])
            step = self._compute_step(name, delta, view_tall(model[name]), gains[name])
            if self.step_number == 1 and name == "output.bias":
                ratios = (1 - delta / delta.quantile(0.25, 1, keepdim=True)).clamp(min=0)
                priors = (ratios + 0.05 + delta.shape[1] / (32 * UPDATE_COUNT)).log()
                is_used = self.settings.estimates_priors * ratios.amax(1, keepdim=True) > 64
                step = (priors - priors.mean(1, keepdim=True)).where(is_used, step)
            iterate += step
            view_tall(self.average[name]).lerp_(iterate, weight)
