# An aggregator that devices could not reach cost each of them three timeouts

Status: fixed

**Found by** a review of the tests. `test_round_waits_for_devices_that_cannot_reach_their_aggregator` had been given a device timeout of 15 s, since its 20 s missed the deadline of 60 s on some seeds.

**How it showed.** Devices that time out together are redirected to the unreachable owner together. The owner asked to be set aside only when they came back, and by then they had been redirected a second time.
So they reached the shard's next owner after three timeouts. The test had usually passed because its devices fell back to a random aggregator, also the failed one, which spread their redirects.

**Cause.** The only evidence was redirects that span 5 s. That protects a node from a single device that leaves after its redirect, but a whole shard's redirects can come within a second.

**Fix.** The owner is also unreachable if four devices were redirected to it, and 5 s later they have not arrived. The same requests refute both kinds of evidence.

**Cost.** If four redirected devices all vanish, and the owner gets no other request, it is set aside for 60 s. The first two timeouts remain.

**Test.** That test has its 20 s again, and its devices avoid the failed aggregator as the SDKs do. It passed on 24 of 24 scenario seeds, and on none of 3 without the fix.
