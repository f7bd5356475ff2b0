"""A client's result must not depend on an object that is modified later."""

import json
import subprocess
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from rookfl.client.flower import adapt_client
from rookfl.client.scoring import compute_scores
from rookfl.client.training import TrainingResult
from rookfl.protocol.device import Assignment
from rookfl.tensors import encode_tensors
from tests.programs import require_program

DOWNLOAD_PROGRAM = """
import { createHash } from "node:crypto";
import { Download } from "./download.mjs";
const content = Uint8Array.of(1, 2, 3, 4);
const digest = createHash("sha256").update(content).digest("hex");
const responses = [new Response(content), new Response(Uint8Array.of(9, 9), { status: 206 })];
const transport = {
  retryRequest: (url, deadline, attempt) => attempt(url),
  sendRequest: (url, { readBody }) => readBody(responses.shift(), () => {}),
};
const download = new Download(transport, { url: "", size: 4, digest });
await download.fetchFile(Infinity);
await download.fetchRange(2, Infinity);
console.log(JSON.stringify([...(await download.fetchFile(Infinity))]));
"""


async def test_each_model_keeps_its_scores_if_train_reuses_the_metrics_dictionary():
    metrics = {}

    async def train(model, settings):
        metrics["loss"] = float(model["w"][0])
        return TrainingResult({}, 1, metrics=metrics)

    contents = [encode_tensors({"w": np.array([loss], np.float32)}) for loss in (5, 1)]
    assignment = Assignment("job", 1, "ticket", None, "", 60, {}, None, metrics=("loss",))
    update = await compute_scores(train, contents, assignment)
    assert json.loads(update.content) == {"metrics": [{"loss": 5}, {"loss": 1}]}


def test_flower_fit_does_not_receive_the_changes_of_evaluate():
    def evaluate(parameters, config):
        parameters[0] += 1
        return 0.0, 1, {}

    client = SimpleNamespace(evaluate=evaluate, fit=lambda parameters, _: (parameters, 1, {}))
    result = adapt_client(client, ["w"])({"w": np.zeros(1, np.float32)}, {})
    assert result.tensors["w"].tolist() == [0]


def test_javascript_range_does_not_overwrite_a_verified_file():
    command = [require_program("node"), "--input-type=module", "--eval", DOWNLOAD_PROGRAM]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[3] / "examples/javascript")
    assert json.loads(output) == [1, 2, 3, 4]
