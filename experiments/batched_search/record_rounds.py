"""Records the examples and weights of complete rounds. Arguments: WORKLOAD SEED ROUND_COUNT DIRECTORY."""

import sys, numpy as np
from benchmarks.accuracy.in_process import InProcessJob
from experiments.round_length import WORKLOADS
from rookfl.core.config import JobConfig
from rookfl.core.weighting import measured_weights
from rookfl.simulator.virtual import timeline
from rookfl.simulator.virtual.job import LocalUpdate

timeline.ROUND_OVERHEAD_SECONDS = 1.0
w, seed, n = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
g, R, W, strata_ids = np.random.default_rng(0), {}, {}, {}
cw = measured_weights.compute_weights


def compute_weights(config, state, cell_counts, rows):
    x = cw(config, state, cell_counts, rows)
    W.clear()
    W.update(zip(sorted(cell_counts), x))
    return x


measured_weights.compute_weights = compute_weights


class J(InProcessJob):
    def compute_accuracies(self, model):
        return [1.0]

    def iterate_uploads(self, round_id, invitations, work_plans):
        for i, (_, _, ex) in enumerate(invitations):
            yield LocalUpdate(
                i, np.float32(g.normal(size=256)), len(ex), {"loss": 6 * 0.97**round_id}
            )

    def sum_updates(self, round_id, plan, invitations, strata, times, classes, work):
        acc = super().sum_updates(round_id, plan, invitations, strata, times, classes, work)
        rows, ex = [], []
        for k, e in acc.entries.items():
            i = int(k)
            p, x = work[i], invitations[i][2]
            x = g.permutation(x)[: p.example_count]
            ex.append(x)
            rows.append(
                (
                    len(x),
                    p.step_count,
                    W[strata[i], classes[i]],
                    e.weight,
                    strata_ids.setdefault(strata[i], len(strata_ids)),
                    invitations[i][0].dialect,
                    p.row_fraction,
                    len(invitations[i][2]),
                )
            )
        R[f"p{round_id}"], R[f"x{round_id}"] = np.float32(rows), np.concatenate(ex)
        return acc


case, size = WORKLOADS[w]
J(
    case.replace_seed(seed),
    JobConfig(cohort_size=size),
    "validation",
    initial_model={"w": np.float32(g.normal(size=(16, 16)))},
).run_attempts(n)
np.savez_compressed(f"{sys.argv[4]}/rounds-{w}-{seed}.npz", **R)
