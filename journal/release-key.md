# Which release key is the cluster's

## Problem

Apps pin the public half of `release.key`, so only an app update repairs a lost or reverted key. Two routine commands replaced it, and both exited with 0:
[an old cluster directory](bugs/old-directory-replaces-release-key.md) generated a new key, and [any `secret` command](bugs/release-key-rotation-is-reverted.md) copied the original over a rotated copy.
Both inferred which of two keys is newer from where it lay. The documented rotation is "replace the file on the coordinators", so a differing file cannot simply be refused.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| `deployment generate` never creates a key for an existing directory | The documented upgrade from d4def0b would stop, and a directory from before a rotation would still revert it. |
| It asks the cluster first | It runs before any node does. An unreachable cluster would have to count as one without a key, which is the same guess. |
| Derive the key from `cluster.key` | Aggregators have that secret, and must be unable to sign. |
| A history in each coordinator's data directory, as for the other secrets | The commonest reason to generate again is a new coordinator, which has no history. It would sign, and now also sign every served release again. |
| **The cluster lists its keys in etcd, and the directory records what it last copied** | Chosen. |

## Rules

- A command replaces a coordinator's copy only if it equals the key that the directory last copied (`release.key.copied`). Otherwise it refuses before any change.
- A coordinator takes an unknown key for a rotation. It refuses to sign with a file that the cluster has replaced, or with a key that was generated for an existing directory
  while the cluster had one. That key has a line of text above its PEM block, which every PEM reader skips.
- `rsync` and `kubectl apply` are not our commands, and can still overwrite the hosts' files. So each coordinator keeps the cluster's key in its data directory, and its refusal names that file.

The first design identified a replaced key by its public half, so that a rotation could never be undone, like that of the other secrets. But an operator who installs a wrong key
must be able to return to the pinned one. The list therefore has a digest of the file's words, and the same key with a new line of text is a deliberate return.

## Cost and limits

A copy of a coordinator's data volume now has the private key. Each coordinator reads its key file once a second.
The list starts with this release, so a key that was replaced under 0.6.0 counts as unknown, and its return as a rotation.
