"""P17 for previews, coarse copies and differences: each derives from published models alone.

The history has only their digests, so the servers' encoders must reproduce the bytes. That shows
where a file comes from. `check_trained_copies` shows without them that its values are right.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from rookfl.aggregator.downloads.difference_encoder import encode_difference
from rookfl.copies import ModelStep
from rookfl.core.optimizers.averaging import Averaging
from rookfl.core.rounds.downloads import FAR_PREVIEW, NEAR_PREVIEW, SPACINGS, VARIANT_COUNT, Grid
from rookfl.core.tensor_roles import decode_model
from rookfl.protocol.differences import apply_difference
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import compute_digest, decode_tensors
from tests.robustness.index import HistoryIndex
from tests.robustness.update_checks import Violations

_BLOCK_LENGTH = 128
# By encoding: the distance between neighboring codes, as a fraction of a block's largest value.
_CODE_SPACINGS = {"float16": 2**-10, "int8": 1 / 127, "int4": 1 / 7, "int2": 1.0}
# A scale is rounded up to 3 bits of its mantissa, and a variant needs room for one more code.
_SCALE_MARGIN = 1.14
# A variant's grid may be this much coarser than `copy_spacing`, if int8 cannot hold the block.
_MAX_SPACING_EXCESS = 1.5
# A grid widens by this fraction per unit of `copy_lookahead`.
_STEP_INCREASE = 0.25


def create_model_step(index: HistoryIndex, version: int) -> ModelStep:
    models, lookahead = index.history.models, _get_lookahead(index, version)
    return ModelStep(index.run.config, models[version], models[version - 1], lookahead)


def _get_lookahead(index: HistoryIndex, version: int) -> float:
    manifest = index.manifests[version]
    is_average = manifest.plan and manifest.plan.publishes_average
    return Averaging().compute_lookahead(manifest.optimizer_step_count) if is_average else 0.0


def iterate_coarse_copies(step: ModelStep) -> Iterator[bytes]:
    variants = [Grid(item, variant=index) for item in SPACINGS for index in range(VARIANT_COUNT)]
    return filter(None, map(step.encode_copy, [NEAR_PREVIEW, FAR_PREVIEW, *variants]))


def check_trained_copies(
    index: HistoryIndex,
    contents: dict[str, bytes],
    encodings: dict[str, str],
    plain_digests: set[str],
) -> Violations:
    """An assignment's copy is its trained point to within half a grid step, unlike a preview."""
    checked_digests = set()
    for attempt in index.attempts.values():
        for exchange in itertools.chain.from_iterable(attempt.assignments.values()):
            copy, version = exchange.reply["quantized_model"], exchange.reply["model"]["version"]
            if not copy or copy["digest"] in checked_digests or copy["digest"] not in encodings:
                continue
            checked_digests.add(digest := copy["digest"])
            subject = f"round {attempt.round_id} trained a copy of version {copy['version']}"
            if copy["version"] != version:
                yield "P17", f"{subject}; expected {version}"
                continue
            model, roles = decode_model(index.run.config, index.history.models[version])
            parent = decode_tensors(index.history.models[version - 1]) if version else {}
            lookahead = 0.0 if digest in plain_digests else _get_lookahead(index, version)
            spacing = _get_copy_spacing(index, version) * (1 + _STEP_INCREASE * lookahead)
            for name, values in decode_quantized(contents[digest]).items():
                if not np.issubdtype(model[name].dtype, np.floating):
                    is_close = np.array_equal(values, model[name])
                else:
                    steps = model[name].astype(float) - parent.get(name, 0)
                    point = model[name] + lookahead * (roles[name] == "trained") * steps
                    limits = _compute_error_limits(point, steps, spacing, encodings[digest])
                    is_close = (np.abs(_split_blocks(values - point)) <= limits).all()
                if not is_close:
                    yield "P17", f"{subject} whose tensor {name!r} is off its grid of {spacing}"


def _get_copy_spacing(index: HistoryIndex, version: int) -> float:
    """The round that published `version` chose it. Any other version has only a plain copy."""
    attempt = next((item for item in index.attempts.values() if item.version == version), None)
    if attempt is None:
        return 0.0
    if attempt.report is None:
        return SPACINGS[-1]
    return attempt.report.budget.copy_spacing or 0.0


def _compute_error_limits(
    values: np.ndarray, steps: np.ndarray, spacing: float, encoding: str
) -> np.ndarray:
    """Return half of each block's grid step: `spacing` times its RMS step, or a plain code."""
    steps = _split_blocks(steps)
    lengths = _split_blocks(np.ones(values.size)).sum(axis=1)
    deviations = np.sqrt((steps**2).sum(axis=1) / lengths)
    deviations = np.maximum(deviations, np.sqrt((steps**2).sum() / values.size) / 4)
    plain_steps = np.abs(_split_blocks(values)).max(axis=1) * _CODE_SPACINGS[encoding]
    grid_steps = np.maximum(_MAX_SPACING_EXCESS * spacing * deviations, plain_steps)
    return _SCALE_MARGIN * grid_steps[:, None] / 2


def _split_blocks(values: np.ndarray) -> np.ndarray:
    return np.pad(values.ravel(), (0, -values.size % _BLOCK_LENGTH)).reshape(-1, _BLOCK_LENGTH)


def check_differences(index: HistoryIndex, contents: dict[str, bytes]) -> Violations:
    """Add each valid difference to `contents`, which has the valid files by their digests."""
    derived: dict[tuple[str, str | None], str] = {}
    for exchange in index.check_ins:
        file = exchange.reply.get("quantized_model") or exchange.reply.get("prefetch") or {}
        if not (difference := file.get("difference")) or file["digest"] not in contents:
            continue
        subject = f"a difference to version {file['version']} for {exchange.client}"
        base_digest = difference["base_digest"]
        if "difference" not in exchange.request.get("encodings", ()):
            yield "P17", f"{subject} was offered to a client that cannot apply it"
        elif base_digest not in (None, exchange.request.get("prefetched_digest")):
            yield "P17", f"{subject} has a base that the client has not reported"
        elif base_digest and base_digest not in contents:
            yield "P17", f"{subject} has a base that is no copy of a published version"
        else:
            if (key := (file["digest"], base_digest)) not in derived:
                content, base = contents[file["digest"]], contents.get(base_digest)
                encoded = encode_difference(content, base)
                if apply_difference(encoded, base, len(content)) != content:
                    yield "P17", f"{subject} gives other bytes with the SDK's decoder"
                derived[key] = compute_digest(encoded)
                contents[derived[key]] = encoded
            if derived[key] != difference["digest"]:
                yield "P17", f"{subject} does not rebuild the file that was offered"
