"""The role that each request of the operator API needs, and its action in the audit log."""

from typing import NamedTuple

from rookfl.protocol import access, administration, evaluations, metrics, operator, portfolio
from rookfl.protocol.access import OperatorRole


class AccessRule(NamedTuple):
    role: OperatorRole
    action: str = ""


# These return metric values, so `DISCLOSURES` applies too.
STATISTICS_PATHS = (
    metrics.JOB_METRICS_PATH,
    metrics.PARENT_METRICS_PATH,
    evaluations.EVALUATIONS_PATH,
    evaluations.EVALUATION_PATH,
)
_VIEWER_PATHS = (
    operator.CLUSTER_PATH,
    operator.JOBS_PATH,
    operator.JOB_PATH,
    operator.ROUNDS_PATH,
    operator.QUERY_RESULT_PATH,
    operator.VERSION_PATH,
    # `DISCLOSURES` applies too.
    operator.BLOB_PATH,
    *STATISTICS_PATHS,
    access.AUDIT_PATH,
)
_RULES = {
    **{("GET", path): AccessRule("viewer") for path in _VIEWER_PATHS},
    ("PUT", operator.JOB_PATH): AccessRule("trainer", "job.create"),
    ("PATCH", operator.CONFIG_PATH): AccessRule("trainer", "job.update"),
    ("POST", portfolio.PLAN_PATH): AccessRule("trainer"),
    ("POST", operator.PAUSE_PATH): AccessRule("trainer", "job.pause"),
    ("POST", operator.RESUME_PATH): AccessRule("trainer", "job.resume"),
    ("POST", operator.STOP_PATH): AccessRule("trainer", "job.stop"),
    ("POST", operator.ROLLBACK_PATH): AccessRule("trainer", "job.rollback"),
    ("POST", operator.PIN_PATH): AccessRule("trainer", "job.pin"),
    ("POST", operator.UNPIN_PATH): AccessRule("trainer", "job.unpin"),
    ("PUT", operator.ARTIFACT_PATH): AccessRule("trainer"),
    ("POST", operator.RELEASES_PATH): AccessRule("trainer", "release.create"),
    ("POST", operator.ROLLOUT_PATH): AccessRule("trainer", "release.extend"),
    ("POST", operator.WITHDRAW_PATH): AccessRule("trainer", "release.withdraw"),
    ("POST", evaluations.EVALUATIONS_PATH): AccessRule("trainer", "evaluation.start"),
    ("POST", evaluations.CANCEL_EVALUATION_PATH): AccessRule("trainer", "evaluation.cancel"),
    ("POST", operator.PRUNE_PATH): AccessRule("administrator", "job.prune"),
    ("POST", operator.ARCHIVE_PATH): AccessRule("administrator", "job.archive"),
    ("DELETE", operator.JOB_PATH): AccessRule("administrator", "job.delete"),
    ("POST", administration.RESTORE_PATH): AccessRule("administrator", "job.restore"),
    ("DELETE", administration.NODE_PATH): AccessRule("administrator", "node.remove"),
    ("POST", access.OPERATORS_PATH): AccessRule("administrator", "operator.create"),
    ("DELETE", access.OPERATOR_PATH): AccessRule("administrator", "operator.revoke"),
    ("POST", access.AUDIT_PRUNE_PATH): AccessRule("administrator", "audit.prune"),
}


def get_access_rule(method: str, path: str) -> AccessRule:
    """`path` is a route's template. A route without a rule is for administrators only."""
    return _RULES.get((method, path), AccessRule("administrator", f"{method} {path}"))
