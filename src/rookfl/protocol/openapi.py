"""The OpenAPI description of both APIs. Its schemas come from the message types themselves."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, get_args

import msgspec

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import Manifest, VersionRecord
from rookfl.core.records.outliers import OutlierCause
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.queries import QueryResult
from rookfl.core.records.releases import ModelFile
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.settings.source import FILE_PART_NAMES
from rookfl.protocol import access, device, metrics, operator, portfolio
from rookfl.protocol import administration as admin
from rookfl.protocol.errors import ErrorCode, ErrorReply
from rookfl.protocol.evaluations import (
    CANCEL_EVALUATION_PATH,
    EVALUATION_PATH,
    EVALUATIONS_PATH,
    EvaluationRequest,
)
from rookfl.protocol.operator import ClusterStatus, JobStatus
from rookfl.protocol.roles import get_access_rule
from rookfl.system.serialization.unknown_fields import UNKNOWN_FIELDS_KEY

Json = dict[str, Any]

_REFERENCE_TEMPLATE = "#/components/schemas/{name}"
_COUNT = {"type": "integer", "minimum": 0}
_DIGEST = {"type": "string", "pattern": "^[0-9a-f]{64}$"}
_TEXT = {"type": "string"}
_BINARY = {"type": "string", "format": "binary"}
_PATH_PARAMETERS: Json = {
    "job_id": {"type": "string", "pattern": f"^{operator.JOB_ID_PATTERN}$"},
    "round_id": _COUNT,
    "evaluation_id": _COUNT,
    "version": _COUNT,
    "digest": _DIGEST,
    "name": _TEXT,
    "source": _TEXT,
    "tag": _TEXT,
}


def _describe_parameter(name: str, location: str, schema: Json, is_required: bool = True) -> Json:
    return {"name": name, "in": location, "required": is_required, "schema": schema}


_TICKET = [_describe_parameter(device.TICKET_HEADER, "header", _TEXT)]
_APP_VERSION = _TEXT | {"pattern": f"^{device.APP_VERSION_PATTERN}$"}
_UPLOAD = [
    *_TICKET,
    _describe_parameter(device.UPDATE_ID_HEADER, "header", _TEXT | {"pattern": "^[0-9a-f]{32}$"}),
    _describe_parameter(device.BASE_VERSION_HEADER, "header", _COUNT),
    _describe_parameter(device.BASE_DIGEST_HEADER, "header", _DIGEST),
    _describe_parameter(device.EXAMPLE_COUNT_HEADER, "header", _COUNT | {"minimum": 1}),
    _describe_parameter(device.METRICS_HEADER, "header", _TEXT, is_required=False),
    _describe_parameter(device.APP_VERSION_HEADER, "header", _APP_VERSION, is_required=False),
    _describe_parameter(device.UPLOAD_OFFSET_HEADER, "header", _COUNT, is_required=False),
]
_CAUSE = _TEXT | {"enum": [*get_args(OutlierCause), ErrorCode.NON_FINITE_UPDATE.value]}
_ABORT = [*_TICKET, _describe_parameter(device.ABORT_CAUSE_HEADER, "header", _CAUSE, False)]
_HIGHEST = [_describe_parameter(device.HIGHEST_VERSION_PARAMETER, "query", _COUNT, False)]
_RELEASE = [
    _describe_parameter(device.HIGHEST_RELEASE_PARAMETER, "query", _COUNT, False),
    _describe_parameter("locale", "query", _TEXT, False),
    _describe_parameter("app_version", "query", _TEXT, False),
]
_FIRST = [_describe_parameter(admin.FIRST_VERSION_PARAMETER, "query", _COUNT, False)]
_HOLDERS = [
    _describe_parameter(
        admin.KEY_HOLDERS_PARAMETER, "query", _TEXT | {"enum": ["true", "false"]}, False
    )
]
_RESTORE_ID = [_describe_parameter(admin.RESTORE_ID_PARAMETER, "query", _TEXT, False)]
_ROUND_QUERY = [
    _describe_parameter("before", "query", _COUNT, False),
    _describe_parameter(
        "count", "query", _COUNT | {"minimum": 1, "maximum": operator.MAX_LIST_COUNT}, False
    ),
    _describe_parameter(
        "phase",
        "query",
        _TEXT | {"enum": [Phase.PUBLISHED, Phase.EVALUATED, Phase.ABANDONED]},
        False,
    ),
]
_METRIC_QUERY = [
    *_FIRST,
    _ROUND_QUERY[1],
    _describe_parameter("format", "query", _TEXT | {"enum": ["json", "csv"]}, False),
]
_RANGE = [_describe_parameter(name, "header", _TEXT, False) for name in ("Range", "If-Range")]
_KEY = [_describe_parameter(operator.IDEMPOTENCY_KEY_HEADER, "header", _TEXT, False)]


@dataclass(frozen=True)
class _Operation:
    """`reply` and `body` are message types. `bytes` is binary, and `JobConfig` a new job's form."""

    name: str
    method: str
    path: str
    reply: Any
    body: Any = None
    parameters: list[Json] = field(default_factory=list)


_DEVICE_OPERATIONS = [
    _Operation("checkIn", "post", device.CHECK_IN_PATH, device.CheckInReply, device.CheckIn),
    _Operation("getSlotRate", "get", device.RATE_PATH, device.SlotRate | None),
    _Operation("getLatest", "get", device.LATEST_VERSION_PATH, device.ModelVersion, None, _HIGHEST),
    _Operation("getReleased", "get", device.RELEASED_PATH, device.ServedRelease, None, _RELEASE),
    _Operation("downloadModel", "get", device.MODEL_PATH, bytes, None, _RANGE),
    _Operation("downloadDerivedFile", "get", device.DERIVED_FILE_PATH, bytes, None, _RANGE),
    _Operation("downloadEncryptedFile", "get", device.CDN_FILE_PATH, bytes, None, _RANGE),
    _Operation("uploadUpdate", "put", device.UPDATE_PATH, device.Receipt, bytes, _UPLOAD),
    _Operation("getUpdateStatus", "get", device.UPDATE_PATH, device.UpdateStatus, None, _TICKET),
    _Operation(
        "abortUpdate", "delete", device.UPDATE_PATH, device.Receipt | device.Aborted, None, _ABORT
    ),
    _Operation("getOutages", "get", device.OUTAGES_PATH, device.Outages),
    _Operation("testUploadSpeed", "post", device.SPEED_TEST_PATH, None, bytes),
]
_OPERATOR_OPERATIONS = [
    _Operation("getCluster", "get", operator.CLUSTER_PATH, ClusterStatus),
    _Operation("listJobs", "get", operator.JOBS_PATH, list[JobStatus]),
    _Operation("createJob", "put", operator.JOB_PATH, JobStatus, JobConfig),
    _Operation("getJob", "get", operator.JOB_PATH, JobStatus),
    _Operation("getQueryResult", "get", operator.QUERY_RESULT_PATH, QueryResult),
    _Operation("updateConfig", "patch", operator.CONFIG_PATH, JobStatus, Json, _KEY),
    _Operation(
        "planPortfolio", "post", portfolio.PLAN_PATH, list[portfolio.JobChange], portfolio.Portfolio
    ),
    _Operation("pauseJob", "post", operator.PAUSE_PATH, JobStatus, None, _KEY),
    _Operation("resumeJob", "post", operator.RESUME_PATH, JobStatus, None, _KEY),
    _Operation("stopJob", "post", operator.STOP_PATH, JobStatus, None, _KEY),
    _Operation("rollBackJob", "post", operator.ROLLBACK_PATH, JobStatus, operator.Rollback, _KEY),
    _Operation("pruneJob", "post", operator.PRUNE_PATH, JobStatus, operator.Prune, _KEY),
    _Operation("pinVersion", "post", operator.PIN_PATH, JobStatus, operator.Pin, _KEY),
    _Operation("unpinVersion", "post", operator.UNPIN_PATH, JobStatus, operator.Pin, _KEY),
    _Operation(
        "archiveManifests", "post", operator.ARCHIVE_PATH, JobStatus, operator.Archive, _KEY
    ),
    _Operation("uploadArtifact", "put", operator.ARTIFACT_PATH, ModelFile, bytes),
    _Operation(
        "releaseVersion", "post", operator.RELEASES_PATH, JobStatus, operator.NewRelease, _KEY
    ),
    _Operation("extendRollout", "post", operator.ROLLOUT_PATH, JobStatus, operator.Rollout, _KEY),
    _Operation(
        "withdrawRelease", "post", operator.WITHDRAW_PATH, JobStatus, operator.Withdrawal, _KEY
    ),
    _Operation("deleteJob", "delete", operator.JOB_PATH, Json, None, _KEY),
    _Operation("listRounds", "get", operator.ROUNDS_PATH, list[Round], None, _ROUND_QUERY),
    _Operation("getVersion", "get", operator.VERSION_PATH, VersionRecord),
    _Operation("getBlob", "get", operator.BLOB_PATH, bytes),
    _Operation(
        "startEvaluation", "post", EVALUATIONS_PATH, FleetEvaluation, EvaluationRequest, _KEY
    ),
    _Operation(
        "listEvaluations", "get", EVALUATIONS_PATH, list[FleetEvaluation], None, _ROUND_QUERY[:2]
    ),
    _Operation("getEvaluation", "get", EVALUATION_PATH, FleetEvaluation),
    _Operation("cancelEvaluation", "post", CANCEL_EVALUATION_PATH, FleetEvaluation, None, _KEY),
    _Operation(
        "listMetrics", "get", metrics.JOB_METRICS_PATH, list[metrics.MetricRow], None, _METRIC_QUERY
    ),
    _Operation("getParentMetrics", "get", metrics.PARENT_METRICS_PATH, metrics.ParentMetrics),
    _Operation(
        "createOperator", "post", access.OPERATORS_PATH, access.NewOperator, access.NewOperator
    ),
    _Operation("listOperators", "get", access.OPERATORS_PATH, list[access.OperatorStatus]),
    _Operation("revokeOperator", "delete", access.OPERATOR_PATH, Json, None, _KEY),
    _Operation("getAuditPage", "get", access.AUDIT_PATH, access.AuditPage, None, _ROUND_QUERY[:2]),
    _Operation("pruneAuditLog", "post", access.AUDIT_PRUNE_PATH, Json, access.AuditPrune),
    _Operation("removeNode", "delete", admin.NODE_PATH, Json),
    _Operation(
        "getCredentials",
        "get",
        admin.CREDENTIALS_PATH,
        dict[str, admin.NodeCredentials | None],
        None,
        _HOLDERS,
    ),
    _Operation("getBackup", "get", admin.BACKUP_PATH, admin.JobBackup, None, _FIRST),
    _Operation("restoreBlob", "put", admin.RESTORE_BLOB_PATH, Json, bytes),
    _Operation(
        "restorePage", "post", admin.RESTORE_PAGES_PATH, admin.RestoredPage, list[VersionRecord]
    ),
    _Operation(
        "restoreEvaluation",
        "post",
        admin.RESTORE_EVALUATIONS_PATH,
        Json,
        FleetEvaluation,
        _RESTORE_ID,
    ),
    _Operation("restoreJob", "post", admin.RESTORE_PATH, Json, admin.Restore),
]


def format_description(version: str) -> str:
    """Return the description as JSON. `version` is the release."""
    groups = {"device": _DEVICE_OPERATIONS, "operator": _OPERATOR_OPERATIONS}
    operations = [*_DEVICE_OPERATIONS, *_OPERATOR_OPERATIONS]
    types = [
        ErrorReply,
        Manifest,
        device.Scores,
        *(t for item in operations for t in (item.reply, item.body)),
    ]
    type_schemas, components = msgspec.json.schema_components(
        types, ref_template=_REFERENCE_TEMPLATE
    )
    schemas = dict(zip(types, type_schemas, strict=True))
    components["ErrorReply"]["properties"]["code"]["examples"] = list(ErrorCode)
    for component in components.values():
        component.get("properties", {}).pop(UNKNOWN_FIELDS_KEY, None)
    paths: Json = {}
    for tag, group in groups.items():
        for operation in group:
            item = paths.setdefault(operation.path, {})
            item[operation.method] = _describe_operation(operation, tag, schemas)
    description = {
        "openapi": "3.1.0",
        "info": {
            "title": "rookfl",
            "version": version,
            "description": "docs/protocol.md gives the order of requests and the tensor format.",
        },
        "tags": [
            {"name": "device", "description": "Served by aggregators"},
            {"name": "operator", "description": "Served by coordinators"},
        ],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {tag: {"type": "http", "scheme": "bearer"} for tag in groups},
        },
    }
    text = msgspec.json.format(msgspec.json.encode(description), indent=2).decode()
    # JSON Schema has ECMAScript's regular expressions, which lack Python's anchors.
    return text.replace(r'"\\A', '"^').replace(r'\\Z"', '$"')


def _describe_operation(operation: _Operation, tag: str, schemas: Mapping[Any, Json]) -> Json:
    def describe_content(message_type: Any) -> Json:
        if message_type is bytes:
            return {"application/octet-stream": {"schema": _BINARY}}
        if message_type is JobConfig:
            parts = {
                "config": schemas[JobConfig],
                **dict.fromkeys(["model", *FILE_PART_NAMES], _BINARY),
            }
            form = {"type": "object", "properties": parts, "required": ["config"]}
            return {"multipart/form-data": {"schema": form}}
        return {"application/json": {"schema": schemas[message_type]}}

    responses: Json = {
        "200": {"description": "Success", "content": describe_content(operation.reply)},
        "4XX": {"description": "Refused, with no effect", "content": describe_content(ErrorReply)},
        "503": {"description": "Unknown outcome; retry", "content": describe_content(ErrorReply)},
    }
    if operation.reply is None:
        responses["204"] = {"description": responses.pop("200")["description"]}
    if operation.parameters is _RANGE:
        responses["206"] = responses["200"] | {"description": "The requested range"}
    if operation.parameters is _METRIC_QUERY:
        responses["200"]["content"]["text/csv"] = {"schema": _TEXT}
    path_parameters = [
        _describe_parameter(name, "path", _PATH_PARAMETERS[name])
        for name in re.findall(r"\{(\w+)\}", operation.path)
    ]
    described = {
        "operationId": operation.name,
        "tags": [tag],
        "security": [] if operation.path.startswith("/v1/cdn/") else [{tag: []}],
        "parameters": [*path_parameters, *operation.parameters],
        "responses": responses,
    }
    if tag == "operator":
        role = get_access_rule(operation.method.upper(), operation.path).role
        described["description"] = f"Needs at least the role {role}."
    if operation.body is not None:
        described["requestBody"] = {"required": True, "content": describe_content(operation.body)}
    return described
