# A rolling upgrade turned the regression guard off

Status: fixed

An independent tester (a model) upgraded one aggregator of a 0.6.0 cluster, and then let the devices harm the model. The job still ran 40 rounds later, without an alert, and its leader logged a `ValidationError` twice a second.

**Cause.** `ScoreCounts` is a tuple, and had gained a ninth value for the key holders' noise. It was also the type of a device's report, and a leader of 0.6.0 refuses a longer tuple.

**Fix.** A report has a type of its own, with the eight values. It never has noise.

We then compared every struct and tuple of the nodes with 0.6.0's, for changed orders, types and required fields. The other changed tuples never leave their process, and the stored `paired_counts` have eight values.

**Cost.** None.

**Test.** `test_leaders_of_both_releases_decode_a_report` in `tests/unit/core/quality/test_device_reports.py`.
