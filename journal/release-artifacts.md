# Artifacts, the 8-bit copy and the signature

**Problem.** A release was one float32 safetensors file. A keyboard ships a `.tflite` file and a word list, and 8 MB for 40 million phones is 334 TB.

## Where an artifact is stored

| Option | Verdict |
|---|---|
| Only in the object store | A local cluster has none, and backups would need a second source. Not built. |
| Blobs of the released version | With `--from`, that is another job's directory, record and backup. Not built. |
| A directory of their own | Catch-up, scrubbing, backup, salvage and restore enumerate blobs by version, so each needs a second path. Not built. |
| Blobs of the releasing job's version 0 | Chosen. `Job.get_retained_digests` lists them, and all five follow. |

[releases](releases.md) had rejected version 0, because unlisted blobs there are deleted. My first idea, to register an upload in the record beforehand, does not help: a scrub holds one job record for hours,
so every coordinator could delete a new release's file. Now only the scrub deletes such a blob, after a linearizable read, and only if it was last written over an hour before that read.
The release command renews each file's time, and commits within half an hour.

A withdrawal used to withdraw every release with the same weights. A wrong word list would then have cost the model too, so a release's identity now includes its artifacts.

## The 8-bit copy

It is an artifact, and `model` stays float32, because installed apps may read that file as plain safetensors. It is stored and not derived on the aggregators, since a change of the tensor roles or of the quantizer would change a derived digest.
An evaluation names the stored copy by its digest, so masked evaluations need no change. Both files are served, so a gate compares both, which takes a second evaluation round.
The copy's baseline is the served release's copy if it has one, and otherwise its model.

## Who signs

| Key | Verdict |
|---|---|
| On the aggregators | They write the reply and face the devices, so it would add little to TLS. |
| With the operator | Strongest, but every script and trainer needs the key, and a release is unsigned by default. Not built. |
| On the coordinators | Chosen. The record stores the signature, so a read, a withdrawal and a restore sign nothing. |

The text has no release number, since a device's number [depends on its route](release-routing.md). So the signature proves the origin of the files, and not that they are current.
Clients rebuild the text from the fields that they use, so no second copy of the digests can disagree. Without a pinned key they check nothing: a key from the same reply would prove nothing.

## The key of an earlier local cluster

Only `deployment generate` added `release.key`, so a local cluster of 0.5.0 signed nothing after its upgrade. Starting a local coordinator now writes each missing copy, from the original, else from another coordinator, else as a new key.
It replaces none, because apps pin the key, and a rotation changes the coordinators' files. A new command would have left the default unsigned. A key derived from a shared secret would be known to aggregators or operators, and change with its rotation.

## Times

`python -m experiments.release_times`, with three coordinators on two cores of a busy machine, one run each. The release takes, in seconds:

| Artifact | HTTP | SDK | CLI | SDK with a store | Download, from a cold aggregator |
|---|---|---|---|---|---|
| 1 KiB | 0.13 | 0.10 | 0.95 | 0.14 | 0.01 to 0.03 |
| 8 MiB | 0.24 | 0.20 | 1.08 | 0.54 | 0.11 to 0.14 |
| 256 MiB | 3.35 | 3.42 | 4.65 | 13.5 | 2.8 to 4.1 |

The worst gap was the release command, which at first wrote each upload to every coordinator again: 256 MiB took 5.8 to 7.5 s, and 12 to 19 s with a store. It now only renews the files' times.
The CLI's second is its start. With a store, the same two cores also encrypt, upload, read back and run SeaweedFS.
