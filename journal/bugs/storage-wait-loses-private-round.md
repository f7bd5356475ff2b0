# A sealed round that waited for storage was lost when its aggregators restarted in turn

Status: fixed

An independent tester (a model) filled the coordinators' disks, let a private round seal, and restarted the aggregators one at a time.
The second restart abandoned the round with 24 receipts.

**Cause.** Only a shard's owner replaced replicas, and the seal ends ownership. The design assumed that a sealed round lasts a second.

**Fix.** Every holder of a sealed checkpoint copies it when fewer failure domains than required have a ready, or else a live, holder.
It then changes the head's `holders`, and nothing else, in a transaction that compares the head. Deriving the version before the disk
check was rejected by reasoning: a private version must not exist twice, a plugin runs once, and coordinators restart too.

**Cost.** With two surviving holders, both may send the same checkpoint. The schedule tests asserted that a sealed head never changes.
They now assert that for every field but `holders`.

**Test.** `test_sealed_round_survives_rolling_restarts` in `tests/state_machine/test_round_survival.py`.
