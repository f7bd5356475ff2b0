"""One timed run of pfl, with a process per core under `torchrun`."""

import os
import sys

import numpy as np
import torch
from pfl.aggregate.simulate import SimulatedBackend
from pfl.aggregate.weighting import WeightByDatapoints
from pfl.algorithm import FederatedAveraging, NNAlgorithmParams
from pfl.callback.base import TrainingProcessCallback
from pfl.data import FederatedDataset, get_user_sampler
from pfl.hyperparam import NNEvalHyperParams, NNTrainHyperParams
from pfl.metrics import Metrics
from pfl.model.pytorch import PyTorchModel

from benchmarks.simulation import task

files = task.RunFiles(sys.argv[1])
users, settings = files.read_input()
module = task.create_module(settings["seed"])


class VersionWriter(TrainingProcessCallback):
    def after_central_iteration(self, aggregate_metrics, model, *, central_iteration):
        if os.environ["RANK"] == "0":
            files.add_version({name: t.numpy() for name, t in module.state_dict().items()})
        return False, Metrics()


np.random.seed(settings["seed"])
rate = settings["server_rate"]
optimizer = {
    "adam": lambda: torch.optim.Adam(module.parameters(), rate, (0.9, 0.99), eps=1e-4),
    "momentum": lambda: torch.optim.SGD(module.parameters(), rate, momentum=0.9),
}[settings["optimizer"]]()
data = {user: [windows] for user, windows in users.items()}
dataset = FederatedDataset.from_slices(data, get_user_sampler("random", list(data)))
# rookfl's phones drop out, so pfl's cohort is the 60% that remain.
cohort_size, round_count = round(0.6 * settings["cohort_size"]), settings["round_count"]
FederatedAveraging().run(
    NNAlgorithmParams(round_count, 10 * round_count, cohort_size, None),
    SimulatedBackend(dataset, None, postprocessors=[WeightByDatapoints()]),
    PyTorchModel(module, torch.optim.SGD, optimizer),
    NNTrainHyperParams(
        local_num_epochs=1,
        local_learning_rate=settings["device_rate"],
        local_batch_size=task.BATCH_SIZE,
    ),
    NNEvalHyperParams(local_batch_size=None),
    callbacks=[VersionWriter()],
    send_metrics_to_platform=False,
)
