"""Operator commands and clients that tests of several packages use."""

import secrets

from rookfl.client import OperatorClient
from rookfl.node.sessions import create_session
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction


async def create_named_client(job, role):
    name = f"{role}-{secrets.token_hex(4)}"
    token = await job.operator.create_operator(name, role)
    return name, token, OperatorClient(job.cluster.operator_urls, token, job.transport)


async def list_etcd_keys(cluster, prefix):
    config = cluster.read_node_config(cluster.coordinator_names[0])
    async with create_session(config.peer_tls) as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        return list(await store.transact(Transaction(prefix)))
