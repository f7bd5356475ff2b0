# `certificate retire-ca` succeeded while key holders still used the old CA

Status: fixed

An independent tester (a model) followed the runbook before the holders had installed their renewed files. No node then trusted
a holder, and secure jobs published nothing.

**Cause.** The command waited only for the nodes that are registered in etcd.

**Fix.** A coordinator opens a new TLS connection to each holder, and reports the certificate. That also works for holders of
release 0.5.0 and behind a proxy, and the operators' machine need not reach them. `retire-ca` is refused while a holder does not answer, or
has a certificate from an older CA of the cluster. `certificate status` lists the holders.

No other step needs them: a holder verifies no certificate, and has none of the secrets that `rookfl secret` rotates.

**Cost.** With a holder down, or a coordinator of release 0.5.0, `retire-ca` needs `--force`.

**Tests.** `test_old_ca_is_retired_only_once_no_key_holder_uses_it` in `tests/integration/key_holder/test_key_holder_deployment.py`, and
`tests/unit/cluster/test_certificate_renewal.py`.
