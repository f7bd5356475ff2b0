# `certificate renew` failed in a local cluster with key holders

Status: fixed

Found by an independent tester (a model).

**Cause.** It read a certificate of every process, and key holders have none if only the peers use TLS.

**Fix.** It skips a key holder without TLS.

**Cost and limits.** None known.

**Test.** `tests/unit/cluster/test_certificate_renewal.py`.
