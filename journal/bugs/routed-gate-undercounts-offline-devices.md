# A narrow route's gate undercounted the devices that had not returned

Status: fixed

An independent tester (a model) created a route for 1,000 of an entry job's 15,000 devices. A locale with 30% of them had gone offline before. The census gave it 3%,
and the gate released a model with five times its loss.

**Cause.** The fleet joined two samples: the entry job's, which alone knows the devices that have not been routed yet, and the routed job's, which has a higher rate.
The rates were equalized only for a route with a quarter of the entry job's devices.

**Fix.** A device that only the entry job has sampled is weighted by the ratio of the rates. Truncating both samples to the lower rate would leave a narrow route too few devices to find a group of 5%.

**Cost.** Until the entries from before the route expire, within 20 to 40 minutes, a very narrow route's shares are noisy. One such device can then refuse a gate, and a group with no sampled device is unknown.

**Test.** `test_census_of_a_new_route_counts_devices_that_have_not_returned` in `tests/state_machine/test_census_limits.py`.
