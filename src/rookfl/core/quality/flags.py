"""The ranges of versions that the regression guard has flagged."""

# The first and last version of each range, in ascending order.
FlaggedRanges = tuple[tuple[int, int], ...]

# Every transition of a round writes the ranges.
_MAX_RANGE_COUNT = 64


def add_flagged_range(
    ranges: FlaggedRanges, first_version: int, last_version: int
) -> FlaggedRanges:
    """No version loses its flag. Above `_MAX_RANGE_COUNT`, the two oldest ranges are merged."""
    merged: list[tuple[int, int]] = []
    for first, last in sorted([*ranges, (first_version, last_version)]):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(last, merged[-1][1])
        elif first <= last:
            merged.append((first, last))
    if len(merged) > _MAX_RANGE_COUNT:
        merged[:2] = [(merged[0][0], merged[1][1])]
    return tuple(merged)
