"""The aggregator and selector processes."""

import asyncio
import functools
import gc
import signal

from rookfl.aggregator.cluster_key import ClusterKeyGuard
from rookfl.aggregator.downloads.difference_encoder import compile_encoder_kernels
from rookfl.aggregator.monitoring import Monitoring
from rookfl.aggregator.routes import DeviceRoutes
from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.auth.enrollment import identify_device
from rookfl.auth.secret_files import Secret
from rookfl.copies import compile_copy_kernels
from rookfl.core.aggregation.masked_updates import compile_masked_kernels
from rookfl.core.aggregation.packing import compile_packing
from rookfl.core.aggregation.sampled_rows import compile_kernels
from rookfl.core.aggregation.sketches import compile_sketch_kernels
from rookfl.core.records.identifiers import Role
from rookfl.http_server.server import Handler, serve_requests
from rookfl.node.config import AggregatorConfig, ListenerConfig
from rookfl.node.runtime import create_runtime
from rookfl.system.jit.compilation import compile_durably
from rookfl.system.process.memory import collect_garbage, fill_block_cache


async def run_aggregator(config: AggregatorConfig, role: Role = "aggregator") -> None:
    """Serve until cancelled, or drain after SIGTERM. An error in a task ends the process.

    A selector is an aggregator to which no job is ever assigned (journal/selectors.md).
    """
    is_selector = role == "selector"
    async with create_runtime(config, role, config.failure_domain) as runtime:
        disk_limit = config.upload_disk_bytes
        if disk_limit is None:
            disk_limit = runtime.disk_space.measure_total_bytes() // 2
        buffers = UploadBuffers(config.upload_memory_bytes, config.data_directory, disk_limit)
        device_key = runtime.key_rings[Secret.DEVICE_KEY]
        ticket_keys = runtime.key_rings[Secret.TICKET_KEY]
        task_group = asyncio.TaskGroup()
        aggregator = Aggregator(
            runtime.view,
            runtime.transport,
            runtime.key_holders,
            runtime.cluster_key,
            ticket_keys,
            buffers,
            task_group,
            config.download_url,
            config.artifact_store.url if config.artifact_store and not is_selector else None,
        )
        key_guard = ClusterKeyGuard(runtime.view)
        runtime.view.status.find_exclusion = key_guard.find_exclusion
        monitoring = Monitoring(runtime, aggregator.counters)
        identify = functools.partial(identify_device, device_key, config.enrollment_keys)
        routes = DeviceRoutes(aggregator, identify, monitoring.routes)

        handlers: dict[ListenerConfig, Handler] = {config.listener: routes.handle_request}
        if config.upload_listener:
            handlers[config.upload_listener] = routes.handle_update_request
            runtime.view.status.upload_url = config.upload_listener.url

        def report_overload() -> None:
            monitoring.overload_seconds += 1
            aggregator.check_ins.candidates.record_overload()

        kernels = (
            compile_kernels,
            compile_sketch_kernels,
            compile_masked_kernels,
            compile_packing,
            compile_copy_kernels,
            compile_encoder_kernels,
        )
        if not is_selector:
            compile_durably(*kernels)
            fill_block_cache()
        # A full collection would scan the compiler's objects too, and stall every request.
        gc.freeze()
        async with (
            runtime.serve_peers(aggregator.handle_peer_request, (), buffers.arrays.lease_buffer),
            serve_requests(handlers, config.tls, report_overload, is_selector) as table,
            task_group,
        ):
            monitoring.connections = table.connections
            task_group.create_task(monitoring.metrics.run())
            task_group.create_task(runtime.monitor_disk())
            if not is_selector:
                task_group.create_task(runtime.monitor_health())
            redirector = aggregator.check_ins.redirector
            task_group.create_task(redirector.evict_devices(table.reset_connections))
            task_group.create_task(key_guard.run())
            ca_file = config.peer_tls.ca_file if config.peer_tls else None
            task_group.create_task(aggregator.artifacts.cdn.fill_cache(ca_file))
            task_group.create_task(aggregator.monitor_store())
            task_group.create_task(runtime.view.run())
            task_group.create_task(buffers.spill_stalled_bodies())
            task_group.create_task(buffers.arrays.release_memory())
            task_group.create_task(collect_garbage())
            is_terminated = asyncio.Event()
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_terminated.set)
            await is_terminated.wait()
            await aggregator.shards.hand_over_shards()
            raise asyncio.CancelledError
