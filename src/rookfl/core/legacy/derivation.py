"""The steps of a derivation that differ in formats 2 to 5."""

from collections.abc import Collection

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.clipping import compute_unit_scale
from rookfl.core.legacy import model_step, planning, secure_sums, tensor_roles
from rookfl.core.legacy.optimizers.untrained_start import (
    advance_untrained_start,
    restore_untrained_start,
)
from rookfl.core.legacy.rules import get_rules
from rookfl.core.legacy.tensor_ties import find_tied_groups
from rookfl.core.optimizer_interface import Vector
from rookfl.core.records.manifest import Manifest, UpdateEntry
from rookfl.core.tensor_ties import TiedGroups
from rookfl.core.versions.publication import Derivation
from rookfl.tensors import Tensors


class LegacyDerivation(Derivation):
    advance_learning_state = staticmethod(planning.advance_learning_state)
    decode_sum = staticmethod(secure_sums.decode_sum)
    resolve_roles = staticmethod(tensor_roles.resolve_roles)
    preserve_roles = staticmethod(tensor_roles.preserve_roles)
    apply_mean_delta = staticmethod(model_step.apply_mean_delta)

    def advance_random_tensors(self) -> tuple[str, ...] | UnsetType:
        is_stored = get_rules(self.config).stores_random_tensors
        return super().advance_random_tensors() if is_stored else UNSET

    def compute_unit_scale(self, measured: Collection[UpdateEntry]) -> float:
        plan = self.plan
        if plan.outlier_rule and not get_rules(self.config).isolates_changed_devices:
            rule = structs.replace(plan.outlier_rule, relaxation="none")
            plan = structs.replace(plan, outlier_rule=rule)
        return compute_unit_scale(self.config, plan, measured)

    def estimate_trained_norm(self, norm: float, mean_delta: Vector) -> float:
        is_separate = get_rules(self.config).separates_norms
        return super().estimate_trained_norm(norm, mean_delta) if is_separate else norm

    def get_private_slice_count(self) -> int:
        return secure_sums.get_private_slice_count(self.config, self.plan)

    def load_optimizer_state(self) -> tuple[Tensors, int]:
        config, parent, blobs = self.config, self.parent_manifest, self.parent_blobs
        state = model_step.load_optimizer_state(config, parent, blobs, self.base, self.roles)
        step_number = 1 if state is None else parent.optimizer_step_count + 1
        return restore_untrained_start(config, parent, self.base_content, state or {}), step_number

    def list_tied_groups(self) -> TiedGroups:
        return find_tied_groups(self.config, self.base, self.metadata, self.roles)

    def complete_manifest(self, manifest: Manifest, optimizer_state: Tensors) -> Manifest:
        config, rules = self.config, get_rules(self.config)
        digest = manifest.initial_model_digest
        return structs.replace(
            manifest,
            model_age=manifest.model_age if rules.tracks_model_age else UNSET,
            starts_untrained=advance_untrained_start(
                config, self.parent_manifest, self.base_content, optimizer_state
            ),
            initial_model_digest=digest if rules.stores_random_tensors else UNSET,
        )
