"""A seeded model of concurrent starts, after a volume has lost an acknowledged entry."""

import random
from dataclasses import dataclass

import pytest
from msgspec import structs

from rookfl.etcd_supervisor.start_order import StartStatus, has_suspect_voter, list_preferred_voters
from testkit.known_bugs import expect_bug, mark_known_bug

CONFIRMED_POSITION = 1, 5
SEEDS = range(1500)


@dataclass
class Member:
    position: tuple
    is_log_suspect: bool
    # "down", "waiting", "starting" or "running". The node answers unless it is down.
    phase: str = "down"
    can_vote: bool = True
    has_failed: bool = False
    is_position_loaded: bool = False
    is_paused: bool = False
    is_always_failing: bool = False
    # The node's etcd runs on in both cases. A silent node still sends its own requests.
    is_node_paused: bool = False
    is_node_silent: bool = False
    has_suspect_peer: bool = False
    is_of_release_0_6: bool = False

    def get_status(self):
        if self.is_of_release_0_6:
            return StartStatus(is_running=True)
        position = self.position if self.is_position_loaded else None
        is_running = self.phase in ("starting", "running")
        flags = is_running, self.can_vote, self.has_failed, self.is_log_suspect
        return StartStatus(*flags, position, self.has_suspect_peer)

    def is_answering(self):
        return self.phase != "down" and not (self.is_node_paused or self.is_node_silent)


class Model:
    """Each `yield` is a point at which another member, or a fault, can run."""

    def __init__(self, seed, member_count, check_count=2, should_copy_suspicion=True):
        self.random = random.Random(seed)
        self.quorum_size, self.check_count = member_count // 2 + 1, check_count
        self.should_copy_suspicion = should_copy_suspicion
        self.members, self.supervisors = {}, {}
        # A quorum has acknowledged the entry, and the first of its members has lost it.
        for index, name in enumerate(self.random.sample("abcde", member_count)):
            has_entry = 0 < index < self.quorum_size
            position = 1, self.random.randint(5, 6) if has_entry else self.random.randint(3, 4)
            self.members[name] = Member(position, index == 0 or self.random.random() < 0.4)
        self.leader_position = None
        self.faults = ["exit", "pause", "crash", "power loss", "failure", "start"]

    def exchange_statuses(self, own_name, is_durable=False):
        statuses = {}
        is_suspect = is_durable and self.members[own_name].get_status().is_suspect_voter
        for name, member in self.random.sample(list(self.members.items()), len(self.members)):
            yield
            if name != own_name and member.is_answering():
                member.has_suspect_peer |= is_suspect and self.should_copy_suspicion
                statuses[name] = member.get_status()
        yield
        return statuses

    def check_start(self, name):
        """Like `EtcdMember._check_start_order`, with an election that no quorum has won yet."""
        member = self.members[name]
        statuses = yield from self.exchange_statuses(name)
        if 1 + len(statuses) < self.quorum_size:
            return False
        if not has_suspect_voter([member.get_status(), *statuses.values()]):
            return True
        if len(self.members) - len(statuses) >= self.quorum_size:
            return False
        member.is_position_loaded = True
        statuses[name] = structs.replace(member.get_status(), is_running=False)
        absent_count = len(self.members) - len(statuses)
        return len(list_preferred_voters(name, statuses, absent_count)) < self.quorum_size

    def record_start(self, name):
        """Like `EtcdMember._record_start`."""
        member = self.members[name]
        member.phase = "starting"
        statuses = yield from self.exchange_statuses(name, is_durable=True)
        if 1 + len(statuses) < self.quorum_size:
            return False
        if self.check_count == 1 or not has_suspect_voter(
            [member.get_status(), *statuses.values()]
        ):
            return True
        return (yield from self.check_start(name))

    def supervise_member(self, name):
        member = self.members[name]
        while True:
            member.phase = "waiting"
            if member.is_of_release_0_6 or (
                (yield from self.check_start(name)) and (yield from self.record_start(name))
            ):
                member.phase = "running"
                while member.phase == "running" and not member.is_always_failing:
                    yield
                    member.is_position_loaded |= any(m.has_failed for m in self.members.values())
                member.phase, member.has_failed, member.is_position_loaded = "waiting", True, False
                yield
                member.is_position_loaded = True

    def start_node(self, name):
        member = self.members[name]
        member.phase, member.has_failed, member.is_position_loaded = "waiting", False, False
        self.supervisors[name] = self.supervise_member(name)

    def inject_fault(self):
        name, member = self.random.choice(list(self.members.items()))
        fault = self.random.choice(self.faults)
        if fault == "exit" and member.phase == "running":
            member.phase = "waiting"
        elif fault == "pause":
            member.is_paused = not member.is_paused
        elif fault == "node pause":
            member.is_node_paused = not member.is_node_paused
        elif fault == "silence":
            member.is_node_silent = not member.is_node_silent
        elif fault == "failure":
            member.is_always_failing = not member.is_always_failing
        elif fault in ("crash", "power loss") and self.random.random() < 0.3:
            member.is_log_suspect |= fault == "power loss" and member.phase == "running"
            member.phase = "down"
            self.supervisors.pop(name, None)
        elif fault == "start":
            self.start_node(name)

    def run_until_election(self, step_count, fault_probability=0.0):
        for _ in range(step_count):
            if self.leader_position:
                return
            if self.random.random() < fault_probability:
                self.inject_fault()
            if self.supervisors:
                name = self.random.choice(list(self.supervisors))
                if not self.members[name].is_node_paused:
                    next(self.supervisors[name])
            positions = sorted(
                member.position
                for member in self.members.values()
                if member.phase == "running" and member.can_vote and not member.is_paused
            )
            if len(positions) >= self.quorum_size:
                # The quorum with the oldest logs wins.
                self.leader_position = positions[self.quorum_size - 1]

    def run_faults(self):
        """The etcd of each member that has the entry is paused at first."""
        for name, member in self.members.items():
            member.is_paused = member.position >= CONFIRMED_POSITION
            member.is_always_failing = self.random.random() < 0.2
            if self.random.random() < 0.8:
                self.start_node(name)
        self.run_until_election(self.random.choice([30, 100, 400]), fault_probability=0.1)

    def run_node_faults(self):
        """Nodes stop answering while their etcd runs, and no member with the entry can vote."""
        self.faults = ["exit", "failure", "start", "power loss", "node pause", "silence"]
        for name, member in self.members.items():
            member.is_paused = member.position >= CONFIRMED_POSITION
            member.is_always_failing = self.random.random() < 0.3
            self.start_node(name)
        for _ in range(8):
            self.run_until_election(100, fault_probability=self.random.choice([0.02, 0.1]))
            for member in self.members.values():
                member.is_node_paused, member.is_node_silent = False, self.random.random() < 0.2
        for member in self.members.values():
            member.is_node_paused = member.is_node_silent = False


@pytest.mark.parametrize("run_faults", [Model.run_faults, Model.run_node_faults])
@pytest.mark.parametrize("member_count", [3, 4, 5])
def test_first_leader_has_the_confirmed_entry_and_is_elected(member_count, run_faults):
    for seed in SEEDS:
        model = Model(seed, member_count)
        run_faults(model)
        # The faults end, except that the etcd of one member may fail for good.
        failing = model.random.choice([None, *model.members.values()])
        for name, member in model.members.items():
            member.is_paused, member.is_always_failing = False, member is failing
            if member.phase == "down":
                model.start_node(name)
        others = [member.position for member in model.members.values() if member is not failing]
        is_log_unique = failing is not None and failing.position > max(others)
        model.run_until_election(300 if is_log_unique else 5000)
        if is_log_unique:
            failing.is_always_failing = False
            model.run_until_election(5000)
        assert model.leader_position is not None, seed
        assert model.leader_position >= CONFIRMED_POSITION, seed


@pytest.mark.parametrize("member_count", [3, 4, 5])
def test_leader_is_elected_after_the_suspect_member_is_lost(member_count):
    for seed in SEEDS[:500]:
        model = Model(seed, member_count)
        model.run_node_faults()
        for name, member in model.members.items():
            member.is_paused = member.is_always_failing = False
            if member.phase == "down":
                model.start_node(name)
        name, member = next(iter(model.members.items()))
        member.phase = "down"
        del model.supervisors[name]
        if member_count == 3:
            # The others cannot tell it from a silent node, so it needs an empty data directory.
            member.phase, member.can_vote = "waiting", False
        model.run_until_election(5000)
        assert model.leader_position is not None, seed
        assert model.leader_position >= CONFIRMED_POSITION, seed


def is_entry_lost(model):
    model.run_node_faults()
    return (model.leader_position or CONFIRMED_POSITION) < CONFIRMED_POSITION


def test_model_loses_the_entry_without_the_second_check():
    assert any(is_entry_lost(Model(seed, 3, check_count=1)) for seed in SEEDS)


@pytest.mark.parametrize("member_count", [3, 5])
def test_model_loses_the_entry_unless_the_peers_copy_the_suspicion(member_count):
    models = (Model(seed, member_count, should_copy_suspicion=False) for seed in SEEDS)
    assert any(is_entry_lost(model) for model in models)


@pytest.mark.parametrize("member_count", [3, 5])
def test_suspect_member_waits_for_lagging_members_of_release_0_6(member_count):
    for seed in SEEDS:
        model = Model(seed, member_count)
        for member in list(model.members.values())[model.quorum_size :]:
            member.is_of_release_0_6 = True
        assert not is_entry_lost(model), seed


@pytest.mark.parametrize("is_node_paused", [False, True])
def test_lagging_member_waits_while_a_suspect_member_runs(is_node_paused):
    model = Model(0, 3)
    model.members = {
        "reverted": Member((1, 4), is_log_suspect=True),
        "holder": Member(CONFIRMED_POSITION, is_log_suspect=False, is_paused=True),
        "lagging": Member((1, 3), is_log_suspect=False),
    }
    for name in model.members:
        model.start_node(name)
    model.run_until_election(300)
    assert [member.phase for member in model.members.values()] == ["running", "running", "waiting"]
    model.members["reverted"].is_node_paused = is_node_paused
    model.run_until_election(300)
    model.members["holder"].is_paused = False
    model.run_until_election(300)
    assert model.leader_position is not None
    assert model.leader_position >= CONFIRMED_POSITION


@pytest.mark.parametrize(
    "has_outdated_copy",
    [False, pytest.param(True, marks=mark_known_bug("outdated-suspicion-blocks-restart"))],
)
def test_member_starts_beside_a_peer_whose_suspicion_has_ended(has_outdated_copy):
    model = Model(0, 3)
    model.members = {
        "recovered": Member(CONFIRMED_POSITION, is_log_suspect=False, phase="running"),
        "stopped": Member(CONFIRMED_POSITION, is_log_suspect=False),
        "returning": Member((1, 3), is_log_suspect=False, has_suspect_peer=has_outdated_copy),
    }
    model.start_node("returning")
    model.run_until_election(300)
    with expect_bug():
        assert model.leader_position == CONFIRMED_POSITION


@pytest.mark.parametrize(("absent_count", "expected"), [(0, ["b", "d"]), (1, ["b", "c", "d"])])
def test_failed_member_keeps_its_priority_while_a_voter_is_absent(absent_count, expected):
    statuses = {
        "a": StartStatus(False, is_log_suspect=True, log_position=(1, 4)),
        "b": StartStatus(True, log_position=CONFIRMED_POSITION),
        "c": StartStatus(False, has_failed=True, log_position=CONFIRMED_POSITION),
        "d": StartStatus(True, log_position=(1, 3)),
    }
    assert list_preferred_voters("a", statuses, absent_count) == expected


def test_member_that_cannot_vote_precedes_no_other():
    statuses = {
        "a": StartStatus(False, is_log_suspect=True, log_position=(1, 3)),
        "b": StartStatus(False, log_position=(1, 4)),
        "c": StartStatus(True, can_vote=False, log_position=(1, 5)),
    }
    assert list_preferred_voters("a", statuses) == ["b"]
    assert list_preferred_voters("c", statuses) == ["a", "b"]
