# A follower of release 0.5.0 had a list endorsed that the leader abandoned

Status: fixed

An independent tester (a model) had 99 of 100 devices train a model of 512 KiB again during a rolling upgrade. The one upgraded key holder refused the list,
and the leader abandoned the round. The other three endorsed it anyway, so the devices declined the retry, and the job waited for a rollback.

Followers derive a large version in parallel with the leader, and one of 0.5.0 does not [obey a single refusal](holder-restarts-hide-combination.md).

The leader no longer asks such a follower to derive a secure version. It sends it the blobs, which costs their transfer until the follower is upgraded.
A leader of 0.5.0 still outvotes the refusal.

The test is `test_follower_that_outvotes_a_refusal_derives_no_secure_version`.
