"""Serves a job's metrics, so that a client need not download every manifest."""

import asyncio

from aiohttp import web

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.precision import list_precision_warnings
from rookfl.core.records.evaluation import decode_evaluation, format_invalid_values
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.node.http import create_json_response, parse_query
from rookfl.node.listener import parse_integer
from rookfl.protocol import metrics
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.metrics import MetricRow
from rookfl.storage.state.view import ClusterView


def create_metrics_routes(view: ClusterView, replicator: BlobReplicator) -> list[web.RouteDef]:
    async def get_metrics(request: web.Request) -> web.Response:
        query = parse_query(request, metrics.MetricQuery)
        view.check_readiness()
        job = await view.read_job(request.match_info["job_id"])
        # The metrics of version N are in the manifest of version N + 1.
        start = max(query.first_version + 1, job.first_manifest_version)
        last_version = job.numbering.offset_version(query.first_version, query.count)
        count = len(job.numbering.list_indices(start, min(last_version, job.latest.version) + 1))
        rows: list[MetricRow] = []
        if count > 0:
            for record in await replicator.versions.read_all_versions(job, start, count):
                blob_id = job.create_blob_id(record.version, record.manifest_digest)
                content = await replicator.read_blob(blob_id)
                rows += await asyncio.to_thread(_decode_rows, job.job_id, record, content)
        if query.format == "csv":
            return web.Response(text=metrics.format_metrics_csv(rows), content_type="text/csv")
        return create_json_response(rows)

    async def get_parent_metrics(request: web.Request) -> web.Response:
        version = parse_integer(request.match_info["version"], "the version")
        view.check_readiness()
        job = await view.read_job(request.match_info["job_id"])
        record = await replicator.versions.read_version(job, version)
        if version < job.first_manifest_version:
            raise RefusalError(
                ErrorCode.NOT_FOUND, f"the manifest of version {version} is archived"
            )
        content = await replicator.read_blob(job.create_blob_id(version, record.manifest_digest))
        manifest = await asyncio.to_thread(decode_manifest, content)
        counts = manifest.invalid_metric_counts.items()
        warnings = [format_invalid_values(manifest.config, *item) for item in counts]
        warnings += await asyncio.to_thread(list_precision_warnings, manifest)
        return create_json_response(metrics.ParentMetrics(manifest.evaluation, warnings))

    return [
        web.get(metrics.JOB_METRICS_PATH, get_metrics),
        web.get(metrics.PARENT_METRICS_PATH, get_parent_metrics),
    ]


def _decode_rows(job_id: str, record: VersionRecord, manifest: bytes) -> list[MetricRow]:
    version, unix_time = record.version - 1, record.published_unix_time
    return [
        MetricRow(
            job_id,
            version,
            unix_time,
            name,
            stratum,
            group.device_count,
            group.mean,
            bool(summary.is_uncorrected),
        )
        for name, summary in decode_evaluation(manifest).items()
        for stratum, group in [(metrics.OVERALL_STRATUM, summary), *summary.strata.items()]
    ]
