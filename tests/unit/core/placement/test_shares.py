"""How devices and shards are divided among the aggregators."""

import math
import random
from collections import Counter

import pytest

from rookfl.core.placement import shares
from rookfl.core.placement.weights import MIN_WEIGHT, advance_weight
from rookfl.core.records.health import SLOW, NodeHealth
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Node, count_domains


def create_aggregators(domains):
    return {f"{i}": Node(f"{i}", f"{i}", "aggregator", d, "", "") for i, d in enumerate(domains)}


def draw_weights(generator):
    count = generator.randint(1, 20)
    return {f"{i}": generator.choice([1, generator.uniform(MIN_WEIGHT, 1)]) for i in range(count)}


def test_only_impaired_nodes_are_set_aside_and_enough_remain():
    generator, set_aside_count = random.Random(1), 0
    for _ in range(500):
        aggregators = create_aggregators(generator.choices("abc", k=generator.randint(1, 9)))
        impaired = {key for key in aggregators if generator.random() < 0.4}
        weights = shares.compute_weights(aggregators, dict.fromkeys(impaired, NodeHealth(SLOW)))

        remaining = [aggregators[key] for key in weights]
        assert 2 * len(remaining) >= len(aggregators)
        assert count_domains(remaining) >= min(2, count_domains(aggregators.values()))
        assert all(weights[key] == 1 for key in aggregators.keys() - impaired)
        assert all(weights[key] == MIN_WEIGHT for key in impaired & weights.keys())
        set_aside_count += len(aggregators) - len(weights)
    assert set_aside_count > 500


def test_redirects_make_the_shares_proportional_to_the_weights():
    generator = random.Random(2)
    ranks = [shares.compute_device_rank(f"device-{index}") for index in range(2000)]
    for _ in range(20):
        weights = draw_weights(generator)
        limits, loads = shares.compute_device_limits(weights), Counter()
        for rank in ranks:
            keepers = [key for key in weights if rank < limits[key]]
            loads.update(dict.fromkeys(keepers, 1 / len(keepers) / len(ranks)))
        total = sum(weights.values())
        assert loads == pytest.approx({key: weights[key] / total for key in weights}, rel=0.12)


def test_equal_weights_redirect_no_device():
    assert set(shares.compute_device_limits(dict.fromkeys("abc", 0.7)).values()) == {1}


def test_shards_follow_the_weights_wherever_the_members_are():
    generator = random.Random(3)
    for _ in range(200):
        weights = draw_weights(generator)
        owners = generator.sample(list(weights), generator.randint(1, len(weights)))
        locations = generator.sample([None, *weights], generator.randint(1, len(weights)))
        holders = generator.choices(locations, k=generator.randint(1, 500))
        indices = shares.assign_shards(holders, owners, weights)

        assert len(indices) == len(holders)
        total = sum(weights[owner] for owner in owners)
        for index, count in Counter(indices).items():
            assert count <= math.ceil(1.05 * len(holders) * weights[owners[index]] / total) + 1e-9


def test_members_upload_where_they_have_checked_in():
    owners = [f"{index}" for index in range(16)]
    holders = random.Random(4).choices(owners, k=6000)
    indices = shares.assign_shards(holders, owners, dict.fromkeys(owners, 1))
    assert sum(owners[i] == holder for i, holder in zip(indices, holders, strict=True)) > 5940


def test_concurrent_jobs_use_different_aggregators():
    instances, rounds = [f"{index}" for index in range(12)], []
    for job_id in "abc":
        owners = shares.choose_owners(instances, dict.fromkeys(instances, 1), rounds, 4, 0)
        heads = (ShardHead(job_id=job_id, round_id=1, index=0, owner=o, holders=[]) for o in owners)
        rounds.append((list(heads), 1))
    assert [head.owner for heads, _ in rounds for head in heads] == instances


def test_rounds_of_one_job_use_every_aggregator_equally():
    weights = dict.fromkeys("abcdef", 1)
    rounds = [shares.choose_owners("abcdef", weights, [], 4, index) for index in range(3)]
    assert sorted(key for owners in rounds for key in owners) == sorted(2 * "abcdef")


def test_round_shares_its_owners_with_the_smaller_job():
    def create_heads(owner):
        return [ShardHead(job_id=owner, round_id=1, index=0, owner=owner, holders=[])]

    other_rounds = [(create_heads("a"), 5), (create_heads("b"), 0.1)]
    assert shares.choose_owners("ab", {"a": 1, "b": 1}, other_rounds, 1, 0) == ["b"]


def test_faster_aggregators_are_preferred_as_owners():
    assert shares.choose_owners("abc", {"a": 0.5, "b": 1, "c": 0.9}, [], 2, 0) == ["b", "c"]


def test_weight_stops_at_the_relative_capacity_during_a_long_round():
    busy = NodeHealth(cpu_utilization=0.7, traffic_rate=500 * 10**6)
    idle, weight = NodeHealth(cpu_utilization=0.03, traffic_rate=10**5), 1.0
    for peer in 20 * [busy] + 10 * [idle]:
        own = NodeHealth(weight=weight, cpu_utilization=1, traffic_rate=500 * 10**6)
        weight = advance_weight(own, [peer])
    assert weight == 0.7


def simulate_weights(speeds, demand, weights=None, step_count=60):
    """Return the weights after each step. A utilization is the noisy mean of two steps."""
    generator, history = random.Random(5), [weights or [1.0] * len(speeds)] * 2
    for _ in range(step_count):
        healths = []
        for index, speed in enumerate(speeds):
            share = sum(past[index] / sum(past) for past in history[-2:]) / 2
            utilization = min(1, demand * len(speeds) * share / speed) * generator.gauss(1, 0.03)
            rate = round(1e8 * min(speed, demand * len(speeds) * share))
            weight = history[-1][index]
            healths.append(NodeHealth(None, weight, cpu_utilization=utilization, traffic_rate=rate))
        history.append(
            [advance_weight(own, [h for h in healths if h is not own]) for own in healths]
        )
    return history[2:]


@pytest.mark.parametrize("speeds", [[1, 0.5] * 4, [1] * 7 + [0.5], [1, 1, 1, 0.9, 0.8, 0.7, 0.6]])
def test_weights_settle_near_the_speeds(speeds):
    for weights in simulate_weights(speeds, 0.45)[10:]:
        slowest = max(weight / speed for weight, speed in zip(weights, speeds, strict=True))
        assert sum(weights) / sum(speeds) / slowest > 0.85


@pytest.mark.parametrize(("speeds", "demand"), [([1] * 8, 0.8), ([1] * 8, 3), ([1, 0.5] * 4, 0.15)])
def test_equal_or_idle_nodes_keep_their_weights(speeds, demand):
    assert min(map(min, simulate_weights(speeds, demand))) > 0.95


def test_weight_returns_once_the_node_is_fast_again():
    assert simulate_weights([1] * 4, 0.6, [MIN_WEIGHT, 1, 1, 1])[12][0] > 0.95
