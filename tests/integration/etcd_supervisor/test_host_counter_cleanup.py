"""A temporary cluster leaves no counter in the host's memory."""

from rookfl.etcd_supervisor.host_counter import HostCounter


def test_cluster_deletes_only_its_own_counters(run_cluster):
    with run_cluster(coordinator_count=1, aggregator_count=1) as cluster:
        [name] = cluster.coordinator_names
        counter = HostCounter(name, cluster.read_node_config(name).data_directory)
        other_counter = HostCounter(name, cluster.directory.with_suffix(".other"))
        other_counter.write_value(7)
        assert counter.read_value()
    assert not counter.path.exists()
    assert other_counter.read_value() == 7
