"""A job's version numbers, in which each restore leaves a gap (journal/restore-numbering.md)."""

from dataclasses import dataclass

# The start and the exclusive end of each range of skipped numbers, in ascending order.
VersionGaps = tuple[tuple[int, int], ...]


@dataclass(frozen=True)
class VersionNumbering:
    """Converts between a version's number and its index, which counts the versions before it."""

    gaps: VersionGaps = ()

    def is_skipped(self, version: int) -> bool:
        return any(start <= version < end for start, end in self.gaps)

    def describe_gap(self, version: int) -> str | None:
        """Return the end of a refusal of `version`, or None unless it is skipped."""
        for start, end in self.gaps:
            if start <= version < end:
                return (
                    f"which a restore has skipped: version {end} follows version {start - 1}; "
                    "give a number that `rookfl job versions` lists"
                )
        return None

    def get_index(self, version: int) -> int:
        """A skipped number has the index of the next version."""
        return version - sum(
            min(version, end) - start for start, end in self.gaps if start < version
        )

    def get_version(self, index: int) -> int:
        version = index
        for start, end in self.gaps:
            if version >= start:
                version += end - start
        return version

    def offset_version(self, version: int, count: int) -> int:
        """Return the number `count` versions after `version`. It may be negative or unpublished."""
        return self.get_version(self.get_index(version) + count)

    def list_indices(self, start_version: int, end_version: int) -> range:
        return range(self.get_index(start_version), self.get_index(end_version))

    def list_versions(self, start_version: int, end_version: int) -> list[int]:
        """Return `range(start_version, end_version)` without the skipped numbers."""
        return list(map(self.get_version, self.list_indices(start_version, end_version)))

    def add_gap(self, parent_version: int, version: int) -> "VersionNumbering":
        """Return the numbering in which `version` follows `parent_version`."""
        earlier_gaps = (gap for gap in self.gaps if gap[1] <= parent_version)
        return VersionNumbering((*earlier_gaps, (parent_version + 1, version)))
