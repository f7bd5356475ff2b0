# `retire-ca` retired the root of a key holder's intermediate CA

Status: fixed

A developer (a model) gave a key holder a certificate from an intermediate CA of the cluster's old CA. `rookfl certificate retire-ca` succeeded, although that holder's chain needed the old CA.

**Cause.** The check took every issuer that `ca.pem` does not list for one that the system trusts.

**Fix.** For such an issuer, the coordinator repeats the handshake with each CA of the cluster alone, and reports the one that verifies the chain.

**Cost.** `certificate status` and `retire-ca` make one more handshake per CA with such a holder. The status shows the root as its issuer.

**Test.** `tests/integration/auth/test_intermediate_ca.py`.
