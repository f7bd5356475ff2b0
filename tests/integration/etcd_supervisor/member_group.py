"""Real etcd members whose supervisors run in the test's process."""

import asyncio
import contextlib
import functools
import shutil
from base64 import b64decode, b64encode
from pathlib import Path

import aiohttp
import psutil
import pytest
from aiohttp import web
from msgspec import structs

from rookfl.auth.key_rings import KeyRing
from rookfl.cluster.local import LocalCluster, choose_loopback_address
from rookfl.etcd_supervisor.admin import EtcdAdmin
from rookfl.etcd_supervisor.member import EtcdMember
from rookfl.etcd_supervisor.member_state import MemberDirectory
from testkit import waiting
from tests.programs import ETCD_3_5, require_program

PEER_TOKEN = KeyRing("peer-token")
TIMEOUT_SECONDS = 90
wait_until = functools.partial(waiting.wait_until, timeout_seconds=TIMEOUT_SECONDS)


class MemberGroup:
    def __init__(self, cluster, session):
        self.configs = [cluster.read_node_config(name) for name in cluster.coordinator_names]
        self.session = session
        self.members = {}
        self.tasks = {}
        self.runners = {}
        self.written_keys = set()

    def spawn_members(self, *indices):
        for index in indices:
            self.members[index] = EtcdMember(self.configs[index], PEER_TOKEN)
            self.tasks[index] = asyncio.create_task(self._serve_member(index))

    async def _serve_member(self, index):
        config, application = self.configs[index], web.Application()
        application.add_routes(self.members[index].routes)
        runner = web.AppRunner(application, shutdown_timeout=0.1, access_log=None)
        self.runners[index] = runner
        await runner.setup()
        try:
            listener = config.peer_listener
            context = config.peer_tls.create_server_context() if config.peer_tls else None
            await web.TCPSite(runner, listener.host, listener.port, ssl_context=context).start()
            await self.members[index].run()
        finally:
            await runner.cleanup()

    async def start_members(self, *indices):
        self.spawn_members(*indices)
        await self.wait_for_voters(*indices)

    async def wait_for_voters(self, *indices):
        await wait_until(lambda: all(self.members[index].is_voting for index in indices))

    async def kill_members(self, *indices):
        for index in indices:
            self.tasks[index].cancel()
            if process := self.find_etcd_process(index):
                process.kill()
        if indices:
            await asyncio.wait([self.tasks.pop(index) for index in indices])

    def find_etcd_process(self, index):
        argument = f"--data-dir={self.get_directory(index).etcd_data_directory}"
        for process in psutil.Process().children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if argument in process.cmdline():
                    return process
        return None

    def change_member_config(self, index, **changes):
        member = structs.replace(self.configs[index].etcd_member, **changes)
        self.configs[index] = structs.replace(self.configs[index], etcd_member=member)

    def move_peer_listener(self, index):
        host, member = choose_loopback_address(), self.configs[index].etcd_member
        url = f"http://{host}:{member.peer_listener.port}"
        listener = structs.replace(member.peer_listener, host=host, url=url)
        members = member.members | {self.configs[index].name: url}
        self.change_member_config(index, peer_listener=listener, members=members)

    def remove_last_coordinator(self):
        """Call it before the first start."""
        name = self.configs.pop().name
        for config in self.configs:
            del config.coordinators[name], config.etcd_member.members[name]
            config.etcd_endpoints.pop()

    def get_directory(self, index):
        return MemberDirectory(self.configs[index])

    def wipe_disk(self, index):
        shutil.rmtree(self.configs[index].data_directory)

    def copy_disk(self, index):
        directory = self.configs[index].data_directory
        shutil.copytree(directory, directory.with_name("backup"))

    def restore_disk(self, index):
        directory = self.configs[index].data_directory
        self.wipe_disk(index)
        directory.with_name("backup").rename(directory)

    async def wait_for_reports(self, index):
        """Return once the member has stored two more counters, and so has reported the first."""
        read_state = self.get_directory(index).read_state
        counter = read_state().counter
        await wait_until(lambda: read_state().counter >= counter + 2)

    async def wait_for_new_member_id(self, index, previous_id):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while await self.get_member_id(index) == previous_id:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        await self.wait_for_voters(index)

    def create_admin(self, index):
        return EtcdAdmin(self.session, [self.configs[index].etcd_member.client_listener.url], 5)

    async def get_member_id(self, index):
        return (await self.call_gateway(index, "maintenance/status", {}))["header"]["member_id"]

    async def call_gateway(self, index, path, request):
        url = f"{self.configs[index].etcd_member.client_listener.url}/v3/{path}"
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                    async with self.session.post(url, json=request) as response:
                        return await response.json()
                await asyncio.sleep(0.05)

    async def write_key(self, index):
        key = f"key-{len(self.written_keys)}"
        await self.call_gateway(index, "kv/put", {"key": b64encode(key.encode()).decode()})
        self.written_keys.add(key)

    async def assert_complete_data(self, index):
        request = {"key": b64encode(b"key-").decode(), "range_end": "AA=="}
        items = (await self.call_gateway(index, "kv/range", request))["kvs"]
        assert {b64decode(item["key"]).decode() for item in items} == self.written_keys

    async def assert_recovered(self, index):
        await self.assert_complete_data(index)
        members = await self.create_admin(index).list_members()
        assert [member.is_learner for member in members] == [False] * len(self.configs)


@pytest.fixture
async def create_group(tmp_path):
    async with contextlib.AsyncExitStack() as stack:

        async def start_group(member_count=3, *, use_tls=False, should_start=True, name="cluster"):
            cluster = LocalCluster.create(
                tmp_path / name,
                coordinator_count=member_count,
                aggregator_count=0,
                use_tls=use_tls,
                use_peer_tls=False,
            )
            tls = cluster.read_node_config(cluster.node_names[0]).peer_tls
            session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=tls.create_client_context() if tls else True),
                timeout=aiohttp.ClientTimeout(2),
                raise_for_status=True,
            )
            group = MemberGroup(cluster, await stack.enter_async_context(session))
            stack.push_async_callback(lambda: group.kill_members(*group.tasks))
            if should_start:
                await group.start_members(*range(member_count))
                await group.write_key(0)
            return group

        yield start_group


@pytest.fixture(params=["default", ETCD_3_5])
async def group(create_group, request):
    """Three running members, with each supported release of etcd."""
    members = await create_group(should_start=False)
    for index in range(3 * (request.param == ETCD_3_5)):
        members.change_member_config(index, binary=Path(require_program(ETCD_3_5)))
    await members.start_members(0, 1, 2)
    await members.write_key(0)
    return members
