"""Moves coordinators to other addresses."""

import asyncio
import signal


async def set_coordinator_host(deployment, name, host, copied_names=None):
    """A `host` of None takes the coordinator out of the inventory."""
    deployment.inventory["coordinators"][name] = {"host": host}
    if host is None:
        del deployment.inventory["coordinators"][name]
    await deployment.generate_files()
    deployment.copy_files(copied_names)


async def kill_node(deployment, name):
    await asyncio.to_thread(deployment.hosts.stop_node, name, signal.SIGKILL)


def read_log(deployment, name):
    return (deployment.hosts.directory / name / "node.log").read_text()


def have_loaded_addresses(deployment):
    names = deployment.files.coordinator_names
    message = f"etcd_endpoints is now {deployment.files.read_node_config(names[0]).etcd_endpoints}"
    return all(message in read_log(deployment, name) for name in names)
