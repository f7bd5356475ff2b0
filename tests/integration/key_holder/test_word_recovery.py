"""What the servers can read of the words that one of the test's own phones typed."""

import asyncio
import base64
import contextlib
import gzip

import numpy as np
import pytest
from msgspec.structs import replace

from rookfl.client import AsyncDeviceClient, TrainingResult, decode_quantized
from rookfl.core.config import SecureAggregationConfig
from rookfl.core.secure.parameters import decode_parameters
from rookfl.core.secure.rotation import unrotate_words
from rookfl.protocol.secure import envelopes, masks
from rookfl.protocol.secure.reports import parse_report
from rookfl.simulator.language import VOCABULARY_SIZE
from rookfl.simulator.model import SgdSettings, create_model, train_model
from rookfl.tensors import encode_tensors
from testkit.jobs import Job, create_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS

PHONE_COUNT = 40
MODEL = create_model("small", seed=0)
WORD_COUNT = 20
# A guess of 20 among 512 words has 0.8 right on average, and more than 7 with probability 1e-7.
MAX_CHANCE_COUNT = 7
LOSS = 12.3456789


def draw_words(phone_index):
    return np.random.default_rng(phone_index).choice(VOCABULARY_SIZE, WORD_COUNT, replace=False)


def create_training_function(phone_index):
    words = draw_words(phone_index)
    examples = np.stack([np.roll(words, -shift) for shift in range(3)], axis=1)

    def train(model, settings):
        delta = train_model(model, examples, SgdSettings(), seed=0)
        return TrainingResult(
            delta, len(examples), is_delta=True, metrics={"loss": LOSS + phone_index}
        )

    return train


def count_recovered_words(embedding_delta):
    """Guess that phone 0 typed the words whose embedding rows changed most."""
    norms = np.linalg.norm(np.reshape(embedding_delta, MODEL["embedding"].shape), axis=1)
    return len(set(np.argsort(norms)[-WORD_COUNT:]) & set(draw_words(0)))


def decode_embedding(descriptor, words):
    """The embedding is the first tensor of the one slice."""
    half = 2 ** (descriptor.bits - 1)
    centered = (words.astype(np.int64) + half) % (2 * half) - half
    values = unrotate_words(centered, decode_parameters(descriptor).rotation_seed)
    return values[: MODEL["embedding"].size]


class RecordingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.uploads = []

    def send_request(self, request):
        if request.method == "PUT":
            self.uploads.append(request)
        return self._transport.send_request(request)


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(aggregator_count=2, use_key_holders=True) as secure_cluster:
        yield secure_cluster


async def report_first_phone(cluster, transport, **settings):
    """Return a job whose open round has the update of phone 0 only, and that phone's upload."""
    job = Job(cluster, transport)
    config = create_config(PHONE_COUNT, PHONE_COUNT, max_version=1, **settings)
    await job.create(config, encode_tensors(MODEL))
    first, *_ = await job.open_round()
    recorder = RecordingTransport(transport)
    arguments = cluster.device_urls, job.job_id, first.token, recorder
    client = AsyncDeviceClient(*arguments, secure=first.secure)
    assert (await client.complete_assignment(first.assignment, create_training_function(0))).receipt
    return job, recorder.uploads[-1]


def read_files(cluster):
    """Return the files and logs of all nodes, including etcd and every key holder."""
    contents = {}
    for path in cluster.directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            # etcd preallocates its files.
            contents[path] = (
                gzip.decompress(content) if path.suffix == ".gz" else content.rstrip(b"\0")
            )
    return contents


def list_word_patterns(words, bits):
    """Return the bytes of a run of `words` in each representation that a server might store."""
    run = words[:32].astype(np.int64) % 2**bits
    centered = (run + 2 ** (bits - 1)) % 2**bits - 2 ** (bits - 1)
    arrays = [item.astype(t) for item in (run, centered) for t in ("<i2", "<i4", "<i8", "<f4")]
    return [array.tobytes() for array in [*arrays, run.astype(np.uint8)]]


def find_files(contents, patterns):
    return [path for path, content in contents.items() if any(p in content for p in patterns)]


async def test_a_plain_upload_reveals_the_words_and_the_loss(cluster, transport):
    _, upload = await report_first_phone(cluster, transport)
    assert count_recovered_words(decode_quantized(upload.body)["embedding"]) >= WORD_COUNT - 2
    assert str(LOSS) in upload.headers["Rookfl-Metrics"]


async def test_all_servers_and_one_key_holder_recover_no_words(cluster, transport, monkeypatch):
    seeds, seal_envelope = {}, envelopes.seal_envelope

    def record_seed(key, message, content):
        seeds.setdefault(key.holder_index, content.seed)
        return seal_envelope(key, message, content)

    monkeypatch.setattr(envelopes, "seal_envelope", record_seed)
    job, upload = await report_first_phone(
        cluster, transport, secure_aggregation=SecureAggregationConfig(slice_count=1)
    )
    # An aggregator stores nothing on disk. It holds `upload`, which is its checkpoint's whole sum.
    snapshots = [await asyncio.to_thread(read_files, cluster)]
    await asyncio.gather(
        *(
            device.client.complete_assignment(device.assignment, create_training_function(index))
            for index, device in list(enumerate(job.devices))[1:]
        )
    )
    await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
    snapshots.append(await asyncio.to_thread(read_files, cluster))

    descriptor = job.devices[0].assignment.secure.descriptor
    masked = parse_report(descriptor, upload.body).masked.values.words
    holder_masks = [masks.expand_mask(descriptor, seeds[i]).values.words for i in range(4)]
    unmasked = masked - holder_masks[0] - holder_masks[2]
    # The method works on this format, for whoever has a seed of each pair.
    assert count_recovered_words(decode_embedding(descriptor, unmasked)) >= WORD_COUNT - 2
    for words in masked, *(masked - mask for mask in holder_masks):
        assert count_recovered_words(decode_embedding(descriptor, words)) <= MAX_CHANCE_COUNT

    # The stored sum and its masks give the mean, in which each word may be any phone's.
    model = await job.wait_for_values(1)
    assert count_recovered_words(model["embedding"] - MODEL["embedding"]) <= MAX_CHANCE_COUNT

    # No other field depends on a phone's text, and the checksum is that of the masked words.
    entries = (await job.operator.get_manifest(job.job_id, 1)).updates
    blanks = [
        replace(entry, pseudonym="", update_id="", checksum=0, arrival_seconds=0)
        for entry in entries
    ]
    assert blanks == [blanks[0]] * PHONE_COUNT

    # The search finds the update's ID, and no seed, mask, unmasked word or metric.
    assert find_files(snapshots[-1], [upload.headers["Rookfl-Update-Id"].encode()])
    patterns = [str(LOSS).encode()[:8], np.array(LOSS, ">f8").tobytes(), np.array(LOSS).tobytes()]
    for seed, mask in zip(seeds.values(), holder_masks, strict=True):
        patterns += [seed, seed.hex().encode(), base64.b64encode(seed)[:40]]
        patterns += list_word_patterns(mask, descriptor.bits)
        patterns += list_word_patterns(masked - mask, descriptor.bits)
    patterns += list_word_patterns(unmasked, descriptor.bits)
    for contents in [*snapshots, {"headers": repr(upload.headers).encode(), "body": upload.body}]:
        assert not find_files(contents, set(patterns))
