"""Stores the files of a new release (journal/release-artifacts.md)."""

import asyncio
import itertools
import math
from functools import partial

from msgspec import structs

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ARTIFACT_VERSION, ModelFile, Release, ReleasedModel
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.downloads import StoreReleasedFile
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.encodings import encode_model_copy
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state.snapshot import Snapshot
from rookfl.tensors import compute_digest
from rookfl.tensors.control_variates import remove_controls

# A coordinator deletes a blob that the job's record does not name this long after its last write.
UPLOAD_LIFETIME_SECONDS = 3600.0

# Below a client's read timeout. The uploads continue, and the client repeats its request.
_STORE_TIMEOUT_SECONDS = 5.0
_STORE_RETRY_SECONDS = 0.2
_MAX_UPLOADER_COUNT = 2


async def store_artifact(
    replicator: BlobReplicator, job: Job, digest: str, content: bytes, *, is_renewal: bool = False
) -> ModelFile:
    """The caller must name the file in the job's record well within its lifetime."""
    record = await replicator.versions.read_version(job, ARTIFACT_VERSION)
    if digest in record.digests and digest not in job.get_retained_digests(record):
        message = f"the artifact equals a pruned file of version {ARTIFACT_VERSION}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    blob_id = job.create_blob_id(ARTIFACT_VERSION, digest)
    await replicator.store_on_live(blob_id, content, is_renewal=is_renewal)
    return ModelFile(digest, len(content))


async def renew_artifact(replicator: BlobReplicator, job: Job, name: str, digest: str) -> ModelFile:
    """Restart an upload's lifetime, and store it on each live coordinator that lacks it."""
    blob_id = job.create_blob_id(ARTIFACT_VERSION, digest)
    record = await replicator.versions.read_version(job, ARTIFACT_VERSION)
    try:
        content = await replicator.read_blob(blob_id)
    except UnavailableError:
        if not await replicator.is_blob_lost(blob_id):
            raise
        content = None
    # Every device could download the manifest or a state of that version.
    if content is None or digest in {*record.digests} - {record.model_digest}:
        message = f"artifact {name!r} was not uploaded in the last {UPLOAD_LIFETIME_SECONDS:g} s"
        raise RefusalError(ErrorCode.NOT_FOUND, message)
    return await store_artifact(replicator, job, digest, content, is_renewal=True)


async def store_quantized_copy(
    replicator: BlobReplicator, job: Job, source: Job, record: VersionRecord
) -> ModelFile:
    """Return the 8-bit copy of a version of `source`: the one that `job` has released, if any."""
    for release in job.releases:
        is_same_model = release.model and release.model.digest == record.model_digest
        if is_same_model and release.quantized_file and not release.is_withdrawn:
            return await renew_artifact(replicator, job, "int8", release.quantized_file.digest)
    config = structs.replace(source.config, download_encoding="int8")
    model = await replicator.read_blob(source.create_blob_id(record.version, record.model_digest))
    if config.control_variates:
        model = await asyncio.to_thread(remove_controls, model)
    content = await asyncio.to_thread(encode_model_copy, config, model) or model
    digest = await asyncio.to_thread(compute_digest, content)
    return await store_artifact(replicator, job, digest, content)


async def wait_for_stores(
    snapshot: Snapshot, transport: PeerTransport, job_id: str, release: Release
) -> None:
    """Return once each `[artifact_store]` has the release's files, or raise `UnavailableError`.

    Aggregators upload them, because no coordinator has the key that encrypts the CDN's files.
    """
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + _STORE_TIMEOUT_SECONDS

    async def store_file(request: StoreReleasedFile, node: Node) -> None:
        while reason := (await transport.call(node.peer_url, request)).decode():
            if get_time() > deadline:
                raise UnavailableError(reason)
            await asyncio.sleep(_STORE_RETRY_SECONDS)

    async def store_on_any(target: tuple[list[Node], ReleasedModel]) -> None:
        call = partial(store_file, StoreReleasedFile(job_id, target[1]))
        await call_hedged(call, target[0][:_MAX_UPLOADER_COUNT], hedge_seconds=math.inf)

    stores = snapshot.get_store_aggregators().values()
    try:
        await call_all(store_on_any, list(itertools.product(stores, release.list_files(job_id))))
    except UnavailableError as error:
        message = f"the artifact store lacks the release's files: {error.detail}"
        raise UnavailableError(message) from error
