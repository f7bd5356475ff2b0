"""The operator client's methods for nodes, operators, the audit log and backups."""

from urllib.parse import quote, urlencode

import msgspec

from rookfl.client.http.failover import (
    format_job_path,
)
from rookfl.client.operator.requests import OperatorRequests
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.protocol import access, administration
from rookfl.protocol import operator as wire
from rookfl.protocol.errors import UnavailableError
from rookfl.protocol.operator import ClusterStatus, JobStatus


class AdministrationMethods(OperatorRequests):
    async def get_cluster(self) -> ClusterStatus:
        return await self._get_message(wire.CLUSTER_PATH, ClusterStatus)

    async def remove_node(self, name: str) -> None:
        """Delete the registration of a stopped aggregator."""
        path = administration.NODE_PATH.format(name=quote(name, safe=""))
        await self._client.fetch_message("DELETE", path, object, self._retry_timeout_seconds)

    async def get_credentials(
        self, *, include_key_holders: bool = False
    ) -> dict[str, administration.NodeCredentials | None]:
        """Return what each registered node has loaded, or None if it does not answer."""
        reply_type = dict[str, administration.NodeCredentials | None]
        query = f"?{administration.KEY_HOLDERS_PARAMETER}=true" if include_key_holders else ""
        return await self._get_message(administration.CREDENTIALS_PATH + query, reply_type)

    async def create_operator(self, name: str, role: access.OperatorRole) -> str:
        """Return the new operator's token. The cluster stores only its hash."""
        request = access.NewOperator(name, role)
        await self._send_message("POST", access.OPERATORS_PATH, request)
        return request.token

    async def list_operators(self) -> list[access.OperatorStatus]:
        return await self._get_message(access.OPERATORS_PATH, list[access.OperatorStatus])

    async def revoke_operator(self, name: str) -> None:
        """No coordinator accepts the operator's token once this returns."""
        await self._send_message("DELETE", access.OPERATOR_PATH.format(name=quote(name, safe="")))

    async def get_audit_page(self, query: access.AuditQuery) -> access.AuditPage:
        parameters = {"count": query.count} | (
            {} if query.before is None else {"before": query.before}
        )
        return await self._get_message(
            f"{access.AUDIT_PATH}?{urlencode(parameters)}", access.AuditPage
        )

    async def list_audit_entries(
        self,
        subject: str | None = None,
        before_sequence: int | None = None,
        count: int | None = wire.DEFAULT_LIST_COUNT,
    ) -> list[access.AuditEntry]:
        """Return the last `count` entries, or all, newest first. `subject` filters them."""
        page_size = wire.MAX_LIST_COUNT
        if subject is None and count is not None:
            page_size = min(count, page_size)
        entries: list[access.AuditEntry] = []
        while True:
            page = await self.get_audit_page(access.AuditQuery(before_sequence, page_size))
            entries += (entry for entry in page.entries if subject in (None, entry.subject))
            if len(page.entries) < page_size or (count is not None and len(entries) >= count):
                return entries[:count]
            before_sequence = page.entries[-1].sequence

    async def prune_audit_log(self, log_id: str, before_sequence: int) -> None:
        """Delete the earlier entries. `rookfl.cluster.audit.save_audit_log` stores them."""
        request = access.AuditPrune(log_id, before_sequence)
        await self._send_message("POST", access.AUDIT_PRUNE_PATH, request)

    async def get_backup(self, job_id: str) -> administration.JobBackup:
        path = format_job_path(administration.BACKUP_PATH, job_id)
        versions, rebuilt_versions = list[VersionRecord](), set[int]()
        while True:
            # Consecutive replies share one record, whose manifest names all earlier versions.
            first_version = versions[-1].version if versions else 0
            query = f"?{administration.FIRST_VERSION_PARAMETER}={first_version}"
            backup = await self._get_message(path + query, administration.JobBackup)
            if versions and versions.pop() != backup.versions[0]:
                raise UnavailableError(f"job {job_id!r} was deleted and created again meanwhile")
            versions += backup.versions
            rebuilt_versions.update(backup.rebuilt_versions)
            if not backup.is_partial:
                return msgspec.structs.replace(
                    backup, versions=versions, rebuilt_versions=sorted(rebuilt_versions)
                )

    async def get_job_record(self, job_id: str) -> bytes:
        """Return `JobBackup.job_record`, without a read of the version history."""
        path = format_job_path(administration.BACKUP_PATH, job_id)
        query = f"?{administration.FIRST_VERSION_PARAMETER}={2**53 - 1}"
        return (await self._get_message(path + query, administration.JobBackup)).job_record

    async def restore_blob(
        self, job_id: str, version: int, digest: str, content: bytes
    ) -> administration.RestoredBlob:
        path = format_job_path(
            administration.RESTORE_BLOB_PATH, job_id, version=version, digest=digest
        )
        return await self._client.fetch_message(
            "PUT", path, administration.RestoredBlob, self._retry_timeout_seconds, body=content
        )

    async def restore_page(self, job_id: str, content: bytes) -> str:
        """Store a JSON list of 100 version records. Return its entry of `Restore.page_digests`."""
        path = format_job_path(administration.RESTORE_PAGES_PATH, job_id)
        page = await self._client.fetch_message(
            "POST", path, administration.RestoredPage, self._retry_timeout_seconds, body=content
        )
        return page.digest

    async def restore_evaluation(
        self, job_id: str, evaluation: FleetEvaluation, restore_id: str
    ) -> None:
        path = format_job_path(administration.RESTORE_EVALUATIONS_PATH, job_id)
        query = f"?{administration.RESTORE_ID_PARAMETER}={restore_id}"
        await self._send_message("POST", path + query, evaluation)

    async def restore_job(self, job_id: str, request: administration.Restore) -> JobStatus:
        """Create a paused job from the blobs that `restore_blob` has stored."""
        path = format_job_path(administration.RESTORE_PATH, job_id)
        await self._client.fetch_message(
            "POST", path, object, self._retry_timeout_seconds, body=msgspec.json.encode(request)
        )
        return await self.get_job(job_id)
