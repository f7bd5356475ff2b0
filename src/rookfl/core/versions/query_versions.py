"""The versions of a query, whose model is its state (journal/queries.md)."""

import numpy as np
from msgspec import structs

from rookfl import tensors
from rookfl.core.aggregation.secure_rounds import check_noised_bounds, compute_deviation
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.privacy import mechanism
from rookfl.core.queries.rounds import advance_dropout_state, create_query_descriptor
from rookfl.core.queries.stages import LIVE_RULES, RoundSum, advance_state
from rookfl.core.records.queries import QueryState
from rookfl.core.records.secure import SecureRecord
from rookfl.core.secure.answers import decode_answer_plan, decode_query_state, encode_query_state
from rookfl.core.secure.sums import remove_masks
from rookfl.core.secure.tail import count_tail_words
from rookfl.core.settings.query import QueryConfig
from rookfl.core.versions.publication import (
    NOISE_KEY_TENSOR_NAME,
    Derivation,
    Publication,
    create_publication,
    encode_blob,
)
from rookfl.system.serialization.hashing import hash_parts


def create_query_model(job_id: str, query: QueryConfig) -> tensors.Tensors:
    return encode_query_state(
        QueryState(query, job_id, int.from_bytes(hash_parts("query", job_id)[:4]))
    )


class QueryDerivation(Derivation):
    """The optimizer state holds the noised sums that later rounds need."""

    query_rules = LIVE_RULES

    def _create_version(self) -> Publication:
        config, parent, state = self.config, self.parent, decode_query_state(self.base)
        assert parent.privacy
        self._check_updates()
        stored = self._check_masked_sum() | {NOISE_KEY_TENSOR_NAME: np.zeros(0, np.uint8)}
        total, secure = self._decode_sum(state)
        privacy_state = mechanism.decode_state(self.parent_blobs.get(parent.privacy_digest or ""))
        privacy_state = mechanism.add_participants(
            config, parent.privacy, privacy_state, self.updates
        )
        account = mechanism.charge_sum(config, parent.privacy, secure.noise or None)
        digest = parent.optimizer_digest
        evidence = tensors.decode_tensors(self.parent_blobs[digest]) if digest else {}
        state, evidence = advance_state(state, evidence, total, self.query_rules)
        blobs = list(
            map(encode_blob, [encode_query_state(state), stored, evidence, privacy_state.tensors])
        )
        model_digest, sum_digest, optimizer_digest, state_digest = (key for key, _ in blobs)
        learning_state = self.parent_manifest.learning_state
        manifest = structs.replace(
            self.parent_manifest,
            version=parent.version + 1,
            round_id=self.round_id,
            parent_manifest_digest=parent.manifest_digest,
            model_digest=model_digest,
            sum_digest=sum_digest,
            optimizer_digest=optimizer_digest,
            config=config,
            plan=self.plan,
            learning_state=advance_dropout_state(config, learning_state, self.plan, self.updates),
            rollback_version=None,
            privacy=structs.replace(account, state_digest=state_digest),
            secure=secure,
            updates=self.updates,
        )
        return create_publication(manifest, dict(blobs))

    def _decode_sum(self, state: QueryState) -> tuple[RoundSum, SecureRecord]:
        assert self.unmasking
        descriptor, header_digest, signatures, mask_sums, noise = self.unmasking
        attempt = descriptor.attempt, descriptor.attempt_keys
        if not noise or descriptor != create_query_descriptor(
            state.stage, self.plan, *attempt, noise
        ):
            raise MaskingError(
                "the sum has no noise, or its descriptor does not follow from the plan"
            )
        (words,), _ = remove_masks(descriptor, self.total, mask_sums)
        plan, deviation = decode_answer_plan(descriptor), compute_deviation(words)
        check_noised_bounds(words.size, plan.max_norm, noise, len(self.updates), [deviation])
        total = RoundSum(
            words / plan.unit,
            noise.series.total_multiplier * plan.max_norm / plan.unit,
            [entry.weight / plan.max_weight for entry in self.updates],
        )
        fields = dict(sorted(signatures.items())), deviation, [0] * count_tail_words(0)
        return total, SecureRecord(descriptor, header_digest, *fields, noise=noise)
