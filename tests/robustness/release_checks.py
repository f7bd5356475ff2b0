"""The promises about releases (R1 to R3). One operator sends the commands, one at a time."""

import bisect
from collections import defaultdict
from typing import NamedTuple

from tests.robustness.history import Exchange, ReleaseCommand
from tests.robustness.index import HistoryIndex
from tests.robustness.update_checks import Violations


class _State(NamedTuple):
    """What is served after a command that ran from `start` to `end`."""

    start: float
    end: float
    # The number and version of the complete release, and then of the staged one.
    releases: list[tuple[int, int | None]]


def check_release_reads(index: HistoryIndex) -> Violations:
    """R1: each command acts once, and reads are linearizable. R3: a served model downloads."""
    commands = index.history.select_events(ReleaseCommand)
    yield from (("C4", f"{command} was refused") for command in commands if command.refusal)
    digests = {manifest.version: manifest.model_digest for manifest in index.manifests}
    states = _list_states([command for command in commands if not command.refusal], digests)
    for read in index.exchanges:
        if "release" in read.reply:
            model = read.reply["model"] or {}
            actual = read.reply["release"], model.get("version")
            expected = [item for state in _select_states(states, read) for item in state.releases]
            if actual not in expected or model.get("digest") != digests.get(actual[1]):
                yield "R1", f"{read.url} returned {read.reply}; expected one of {expected}"
        elif "/models/" in read.url and read.status == 404:
            served = ([digests.get(v) for _, v in s.releases] for s in _select_states(states, read))
            if all(read.url[-64:] in served_digests for served_digests in served):
                yield "R3", f"{read.url} was refused while its model was released"


def check_release_order(index: HistoryIndex) -> Violations:
    """R2: no device gets a lower release number than in an earlier reply."""
    seen = defaultdict(lambda: [(0.0, 0)])
    for read in index.exchanges:
        if (number := read.reply.get("release")) is not None:
            records = seen[read.client]
            if number < (highest := next(n for end, n in reversed(records) if end < read.start)):
                yield "R2", f"{read.client} got release {number} after release {highest}"
            if number > records[-1][1]:
                records.append((read.end, number))


def list_served_versions(
    commands: list[ReleaseCommand], digests: dict[int, str], start: float, end: float
) -> list[list[int | None]]:
    """Return the served versions of each state that may have been current in this interval."""
    states = _list_states([command for command in commands if not command.refusal], digests)
    selected = _select_states(states, _State(start, end, []))
    return [[version for _, version in state.releases] for state in selected]


def _list_states(commands: list[ReleaseCommand], digests: dict[int, str]) -> list[_State]:
    states, complete_versions = [_State(0, 0, [(0, None)])], [None]
    for command in commands:
        previous = states[-1].releases
        release = number, version = previous[-1]
        if command.name == "withdraw":
            # A rollback has the bytes of another version, and those are withdrawn too.
            digest = digests[version]
            complete_versions = [item for item in complete_versions if digests.get(item) != digest]
            release = number + 1, complete_versions[-1]
        elif command.name == "release":
            release = number + 1, command.version
        if command.percentage == 100:
            complete_versions.append(release[1])
        releases = [release] if command.percentage == 100 else [previous[0], release]
        states.append(_State(command.start, command.end, releases))
    return states


def _select_states(states: list[_State], read: Exchange | _State) -> list[_State]:
    """Return the states that may have been current during `read`."""
    first_index = bisect.bisect(states, read.start, key=lambda state: state.end) - 1
    return states[first_index : bisect.bisect(states, read.end, key=lambda state: state.start)]
