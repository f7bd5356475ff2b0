"""`rookfl certificate retire-ca` with a key holder whose certificate has an intermediate CA."""

import asyncio

from rookfl.auth.certificates import CertificateAuthority, read_hosts
from rookfl.cluster.directory import read_authority
from testkit.deployment import run_rookfl


async def test_intermediate_ca_of_a_key_holder_prevents_the_retirement_of_its_root(create_cluster):
    cluster = create_cluster(
        coordinator_count=1, aggregator_count=1, domain_count=1, use_tls=True, use_key_holders=True
    )
    root, intermediate = read_authority(cluster.directory), CertificateAuthority.create()
    tls, option = cluster.read_holder_config("key-holder-0").tls, f"--cluster={cluster.directory}"
    chain, key = intermediate.issue_certificate("holder", read_hosts(tls.certificate_file))
    chain += root._sign_certificate(intermediate._name, intermediate._key, [], is_ca=True)
    await asyncio.to_thread(cluster.stop)
    await run_rookfl("certificate", "add-ca", option)
    await run_rookfl("certificate", "renew", "--force", option)
    tls.certificate_file.write_text(chain)
    tls.key_file.write_text(key)
    await asyncio.to_thread(cluster.start)
    output = await run_rookfl("certificate", "retire-ca", option, expected_code=1)
    assert "do not use the newest CA yet: key-holder-0;" in output
    await asyncio.to_thread(cluster.stop)
    await run_rookfl("certificate", "renew", "--force", option)
    await asyncio.to_thread(cluster.start)
    await run_rookfl("certificate", "retire-ca", option)
