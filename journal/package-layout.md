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
