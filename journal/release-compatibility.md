# Independent check of 0.6.0 against earlier releases

A model that had not written the code checked whether earlier bugs stay fixed, and whether clusters and installations work. Every run shared busy cores.

## The regression scripts of earlier releases

At `b5d21b1c`, 161 of 196 scripts passed unchanged. Copies of the others were adapted and run at `d1e136dc`. None showed a regression.

| Why a script did not pass | Scripts | Adaptation | Result |
|---|---|---|---|
| A release needs a gate or `skip_gate` | 15 | Skip the gate. Two withdraw the restored release by its new number, and one passes `--serve-release`. One stages its release, because `d4def0b` already refuses to delete a fallback. | All pass |
| A restore takes no bounds, and continues at the Unix time | 8 | Omit the bounds. Two count from the restored version, and one of them accepts the new reason of a blocked job. | All pass |
| The guard pauses on paired scores, and a private job only on request | 5 | Devices that can evaluate. Without them, one script gets an unconfirmed alert, but needs more than its 6 harmed rounds. | 3 pass; see below |
| Key holders admit a device to one sum of a model, and the script's jobs share their model and device IDs | 2 | Other IDs in each job | Both pass |
| `job create` compares the current settings | 1 | Repeat it with those | Passes |
| A vector is uploaded in float32, which took longer than the deadline at 128 kbit/s | 1 | A matrix of the same size | Passes |
| The machine lacked `iptables`, or the command of 0.3.0 | 3 | Provide them. One missed its 120 s for filling etcd, and got 240 s. | All pass |

Two of the guard's scripts could not be adapted, so only `tests/unit/core/quality/test_guard.py` covers their bugs. One calls the removed histograms to test that retention keeps the last good version.
The other needs a pause in the round that decides a check, which two attempts missed.

Ten scripts had passed without reaching their bug, because they accept a refusal or ignore a release's result, and the new interfaces refused them first. Adapted, all ten pass.

## The upgrade

The rolling upgrade's test had no faults. It now kills an aggregator of `d4def0b` and an upgraded coordinator, and pauses an upgraded aggregator and the last earlier coordinator,
each for three node timeouts. That release's SDK trains throughout, and another job's round stays open. Both runs kept every version and receipt, in 357 s with an empty Numba cache and then in 114 s.
An earlier aggregator logs an error for each request type that it lacks, which was twice in 100 s. The 115 tests of the stored formats pass.

## Installations

| `rookfl demo --rounds 2`, in a new environment | Result |
|---|---|
| From a wheel | Failed: a coordinator was not ready after 120 s |
| From a git URL | Verified, in 172 s |
| From a wheel, after the change below | Verified, in 169 s |

The failed run's cluster had a leader, and no node had exited. A coordinator now compiles for 45 CPU seconds, 27 of them for the optimizers, and every node of a new local cluster compiles for itself.
Both other runs had version 0 after 105 s, so they would also have met the old timeout.

| Option, compared by reasoning | Verdict |
|---|---|
| A lock, so that one node compiles and the others load its cache | It saves two thirds of the work, but a paused holder would stop the other nodes of its host. |
| Compile before starting the nodes | Every later start would load the kernels once more. |
| **Wait 300 s** | Chosen. A node that exits is still reported at once. The repeated work remains. |

## Queries

The new decoder and thresholds read only noised sums and earlier states, so they cost no budget. On simulated counts with 50 to 1,000 true words and 30 to 3,000 wrong ones,
0.7% to 2.3% of the reported words were wrong. Of 20,000 random lists of invalid and extreme values, none exceeded the norm of 1, but 30 [raised an error](bugs/value-type-reveals-device-data.md), which is fixed.
