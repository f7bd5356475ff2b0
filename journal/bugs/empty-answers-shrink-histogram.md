# Devices without values shrank every bin of a histogram

Status: fixed

An independent tester (a model) found it. Every value was "dark" and half of the devices had none, and the share was 0.50 ± 0.07.

**Cause.** The bins were divided by the weight of all devices.

**Fix.** They are divided by their sum, as a mean is, and the error bound has that sum's noise.
A spare bin that empty devices fill would have less noise, but installed apps send zeros. A row for the missing share would leave the bins wrong by the manual's definition.

**Cost.** A share s among B bins has √((1 − s)² + (B − 1)s²) times the noise: at most 1 for 2 bins, and for s = 0.3, 1.1 with 6 bins and 9.6 with 1,024. Three tests that asserted the old shares now assert the new ones. Versions of format 6 keep theirs.

**Test.** `test_bins_are_shares_among_the_devices_with_values`.
