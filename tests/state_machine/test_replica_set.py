"""The coordinators among which a publication needs a majority."""

from tests.state_machine.scenarios import run_scenario


def test_outdated_node_file_cannot_shrink_the_replica_set():
    async def check_cluster(environment):
        host, *others = environment.get_hosts("coordinator")
        while len(host.view.snapshot.get_coordinators()) <= len(others):
            await host.view.events.changed.wait()
        replicator = host.service.replicator
        replicator._configured_urls = {host.name: host.name}
        assert replicator.count_coordinators() == len(others) + 1
        replicator._configured_urls["added"] = "added"
        assert replicator.count_coordinators() == len(others) + 2

    run_scenario(check_cluster)
