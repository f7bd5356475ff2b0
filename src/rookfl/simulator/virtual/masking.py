"""A secure round's sum in one process. Its masks are 0, because real ones cancel exactly."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.core.aggregation import kernels
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.metric_weights import get_metric_factors
from rookfl.core.aggregation.planning import compute_weight, estimate_work
from rookfl.core.aggregation.secure_rounds import Unmasking, list_updates
from rookfl.core.config import JobConfig
from rookfl.core.masking.descriptor import SEED_COUNT, Attempt
from rookfl.core.masking.endorsements import compute_endorsement_message
from rookfl.core.masking.noise_plans import TRAINING_SERIES, NoisePlan
from rookfl.core.privacy.accounting import create_noise_budget
from rookfl.core.privacy.holder_noise import draw_noise
from rookfl.core.records.manifest import Manifest, RoundPlan, UpdateEntry
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierEntry
from rookfl.core.secure import encoding, sums
from rookfl.core.secure.parameters import (
    create_descriptor,
    create_encoding_parameters,
)
from rookfl.core.secure.plans import get_max_norm
from rookfl.core.secure.slices import get_slice_index
from rookfl.core.secure.tail import MAX_METRIC_FACTOR
from rookfl.simulator.virtual.flat_updates import encode_vector, flatten_update
from rookfl.simulator.virtual.holders import VirtualHolders
from rookfl.tensors import FloatVector, Tensors, get_schema

_HOLDERS = VirtualHolders()
_HEADER_DIGEST = bytes(32)


class VirtualMaskedSum(Accumulator):
    """Does the work of the phones' SDK, the aggregators and the key holders."""

    def __init__(
        self,
        config: JobConfig,
        plan: RoundPlan,
        parent: Manifest,
        model: Tensors,
        round_id: int,
        generator: np.random.Generator,
        noise_seed: int = 0,
    ) -> None:
        """`parent` is the manifest of `model`."""
        self._config, self._plan, self.generator = config, plan, generator
        self._noise, account = None, parent.privacy
        if config.privacy and account and account.has_holder_noise:
            budget = create_noise_budget(config.privacy, account)
            self._noise = NoisePlan(budget, TRAINING_SERIES, account.spent_round_count + 1)
        self.parameters = create_encoding_parameters(config, plan, get_schema(model), self._noise)
        attempt = Attempt(parent.job_id, round_id, parent.version, parent.model_digest)
        keys = _HOLDERS.create_attempt_keys(attempt)
        self.descriptor = create_descriptor(self.parameters, attempt, keys)
        self._base_vector = flatten_update(self.parameters, model)
        self._pair_secrets = [f"{noise_seed}/{i}".encode() for i in range(SEED_COUNT)]
        self._metric_factors = get_metric_factors(plan)
        self._control_span = encoding.find_control_span(self.parameters, model)
        self._tensor_spans = encoding.list_tensor_spans(self.parameters, model)
        super().__init__(sums.get_sum_length(self.descriptor))

    def add_delta(
        self,
        key: str,
        pseudonym: str,
        delta: FloatVector,
        stratum: str,
        example_count: int,
        metrics: Mapping[str, float] | None,
        device_class: int = 0,
    ) -> None:
        """`delta` is flat and has the plan's tensor rules. `key` indexes the reports."""
        config, parameters = self._config, self.parameters
        weight = compute_weight(config, self._plan, stratum, example_count, 0.0, device_class)
        slice_index = get_slice_index(pseudonym, parameters.slice_count)
        update_id = key.encode().hex().zfill(32)
        metric_factor = self._metric_factors.get((stratum, device_class), MAX_METRIC_FACTOR)
        spans = self._control_span, self._tensor_spans
        try:
            arguments = self._base_vector, delta, slice_index, weight, metrics or {}
            update = encode_vector(parameters, *arguments, self.generator, metric_factor, *spans)
        except encoding.UnusableUpdateError as error:
            if error.cause is None:
                return self.add_abort(key)
            fields = update_id, stratum, UNKNOWN_APP_VERSION, error.cause
            self.outliers[key] = OutlierEntry(pseudonym, *fields, 0.0, 0.0, None)
            return None
        self.add_words(slice_index, update.body, update.tail)
        step_count, text_class = estimate_work(config, example_count, device_class)
        capped_count = min(example_count, config.max_example_count)
        self.entries[key] = UpdateEntry(
            *(pseudonym, update_id, stratum, capped_count, weight, 0.0, 0.0, 0),
            step_count=step_count,
            device_class=device_class,
            text_class=text_class,
        )
        return None

    def add_words(self, slice_index: int, body: NDArray[Any], tail: NDArray[Any]) -> None:
        self.total[slice_index * body.size :][: body.size] += body
        self.total[-2 * tail.size :] += sums.split_tail_words(tail.view(np.uint64))

    def create_unmasking(self) -> Unmasking:
        """Return the key holders' release. One entry takes the checksum of the whole sum."""
        descriptor = self.descriptor
        for key, entry in list(self.entries.items())[:1]:
            inverse = pow(entry.weight, -1, kernels.CHECKSUM_MODULUS)
            checksum = kernels.compute_checksum(self.total) * inverse % kernels.CHECKSUM_MODULUS
            self.entries[key] = structs.replace(entry, checksum=checksum)
        updates = list_updates(descriptor, self.entries.values())
        message = compute_endorsement_message(descriptor, updates, _HEADER_DIGEST, self._noise)
        signatures = {index: key.sign(message) for index, key in enumerate(_HOLDERS.signing_keys)}
        mask_sums = sums.MaskSums(
            np.zeros((descriptor.slice_count, descriptor.value_count), np.uint32),
            np.zeros((descriptor.slice_count, descriptor.tail_count), np.uint64),
        )
        words = mask_sums.words.reshape(-1)
        if self._noise:
            for secret in self._pair_secrets:
                noise = draw_noise(secret, "", self._noise, get_max_norm(descriptor), words.size)
                words -= noise.view(np.uint32)
        return Unmasking(descriptor, _HEADER_DIGEST, signatures, mask_sums, self._noise)
