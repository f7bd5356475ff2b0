# The package layout, and a light client

## Problem

0.3.0 had 29 modules directly in `core`, 23 in `cluster` and 21 in `aggregator`, and the fixes of 0.4.0
took `core` to about 45. `protocol` held `setrlimit`, `storage` held the RPC, and the servers imported
`cluster`, which imports the client.

## The move

A script applied one table of old and new names to every import, and to module names in strings and
docs. It was rehearsed on copies while other work went on, so the tree was frozen only for the real run.
import-linter found what the first table had wrong:

| First guess | Why it failed | Result |
|---|---|---|
| `protocol` and `client` below `core` (rejected before any run) | `rookfl.core.config` is a documented name, and the operator client reads manifests | `core` has inner layers. The client may import the lower four; a contract forbids the rest. |
| The plan, clipping and outliers in `core/weighting` | The outlier rule needs the kernels, and the accumulator needs the plan: a cycle between two packages | They are in `core/aggregation`, above `core/weighting` |
| The etcd supervisor inside `coordinator` | Local clusters install etcd, and salvage runs it | A package of its own |
| JSON input in `system` | It raised a protocol error | Its one such function is in `protocol` |

`core/config.py` and `core/optimizer_interface.py` stay where the manual names them, and
`client.pytorch` became a package, so no forwarding module is needed.

The round transitions were already pure, but the records that they return were defined beside etcd's key
names. Separating the two let both records and transitions move into `core/rounds`. The commit schedule
became a function of one struct, and its table in the manual is now a unit test.

## The client distribution

| Option | Verdict |
|---|---|
| `rookfl` depends on `rookfl-client`, as parts of one namespace package | `pip install .` would look for `rookfl-client` in an index that does not have it, or has a stranger's. `core` would be split over two source trees. |
| A second import name, `rookfl_client` | Every documented import would need a forwarding module |
| `rookfl-client` is a subset of `rookfl`'s files | Chosen. Both must not be installed in one environment, since uninstalling one removes shared files. |

`python -m venv --without-pip` and `pip install ./clients/python` give 92 MB by `du -sm`; 0.3.0's only
distribution took 585 MB. The file list is written by hand, so a test installs the wheel, imports every
module in it, and trains a round.

## Speed

`python -m benchmarks.capacity --tls --encoding int4` ran alternately on 3d137c9 and 2afdd33, three times
each with three rounds, on an otherwise idle 32-core AMD EPYC virtual machine. Every run verified.

| | 3d137c9 | 2afdd33 |
|---|---|---|
| Each run's median server CPU-seconds per round | 76.3, 73.0, 72.9 | 82.8, 72.6, 80.5 |
| Mean and range of the 9 rounds | 77.0 (65.7 to 99.2) | 77.9 (67.3 to 83.8) |
| Each run's median seconds per round | 15.0, 14.1, 14.0 | 15.5, 13.8, 15.0 |
| Mean of the 9 rounds | 15.1 | 14.6 |

The medians are 10% and 7% higher, the means are equal, and single rounds vary by more than either
difference. The comparison includes every fix of 0.4.0, not only the move: the outlier test alone adds 3%
per int4 update. The whole machine used 19% more CPU time, mostly outside the servers; that was not traced.

Three runs could not separate the two, so 3f89839 was compared over five. The median was 64.0 server
CPU-seconds (62.4 to 67.1) against 63.4 (60.4 to 69.3), and 12.6 s per round against 12.7. The means of the
15 rounds were 66.6 against 64.9. The whole machine again used more, by 24%.
