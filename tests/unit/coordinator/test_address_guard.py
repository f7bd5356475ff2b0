"""Which host of a moved coordinator a cluster with an external etcd admits."""

import asyncio
from types import SimpleNamespace

from rookfl.coordinator.address_guard import AddressGuard
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.snapshot import Snapshot

NAMES = ["c0", "c1", "c2"]


def create_urls(site):
    return {name: f"http://{name}.{site}" for name in NAMES}


def create_node(name, site):
    url = create_urls(site)[name]
    return Node(name, f"{name}:{site}", "coordinator", name, url, url)


def create_snapshot(sites, live_names):
    """`sites` has the site of each registered coordinator, whose table lists only that site."""
    nodes = {name: create_node(name, site) for name, site in zip(NAMES, sites, strict=True)}
    heartbeats = {
        name: Heartbeat(nodes[name].instance, 0.0, True, [], coordinator_urls=create_urls(site))
        for name, site in zip(NAMES, sites, strict=True)
    }
    live_nodes = {nodes[name].instance: nodes[name] for name in live_names}
    return Snapshot(nodes=nodes, heartbeats=heartbeats, live_nodes=live_nodes)


def start_guard(name, site, running_names=(), listed_site=None):
    """Return a function that gives the node's exclusion under a snapshot."""
    node = create_node(name, site)
    view = SimpleNamespace(node=node, status=LocalStatus(), has_classified_nodes=True)
    guard = AddressGuard(view, create_urls(site))

    async def fetch_table(url):
        is_running = url in map(create_urls(site).get, running_names)
        return create_urls(listed_site or site) if is_running else {}

    def find_exclusion(sites, live_names):
        view.snapshot = create_snapshot(sites, live_names)
        asyncio.run(guard.probe_hosts(fetch_table))
        return guard.find_exclusion()

    return find_exclusion


def test_refused_old_host_stays_excluded_until_a_live_coordinator_lists_it():
    find_exclusion = start_guard("c0", "old")
    for live_names in (NAMES, ["c0", "c2"], ["c0"], []):
        assert "c0 is at http://c0.new" in find_exclusion(3 * ["new"], live_names)
    assert find_exclusion(["new", "old", "new"], ["c1"]) is None


def test_all_coordinators_can_move_at_once():
    assert start_guard("c0", "new", running_names=["c1"])(3 * ["old"], []) is None
    assert start_guard("c1", "new")(["new", "old", "old"], ["c0"]) is None


def test_registered_coordinator_is_not_excluded_by_failed_ones():
    find_exclusion = start_guard("c0", "new")
    assert find_exclusion(["new", "old", "old"], NAMES)
    assert find_exclusion(["new", "old", "old"], []) is None


def test_old_host_that_starts_during_an_outage_does_not_exclude_the_majority():
    assert "c0 is registered at http://c0.new" in start_guard("c0", "old")(3 * ["new"], [])
    assert [start_guard(name, "new")(3 * ["new"], []) for name in ("c1", "c2")] == [None, None]


def test_new_host_at_an_old_address_does_not_support_an_old_host():
    assert start_guard("c0", "old", running_names=["c1"], listed_site="new")(3 * ["new"], [])
