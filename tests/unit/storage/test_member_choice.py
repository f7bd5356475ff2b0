"""The choice of an etcd member, and the number of its probes."""

import math

import pytest

from rookfl.storage.etcd.member_choice import choose_member


@pytest.mark.parametrize(
    ("latencies", "expected_index"),
    [
        pytest.param([[0.1], [0.09], [0.2]], 0, id="small gain"),
        pytest.param([[0.2] * 3, [0.15] * 3, [0.1] * 3, [math.inf]], 2, id="fastest"),
        pytest.param([[0.9, 0.1], [0.1, 0.1], [0.2, 0.2]], 0, id="one slow probe"),
        pytest.param([[math.inf] * 3, [math.inf], [0.3] * 3], 2, id="failed member"),
        pytest.param([[math.inf], [math.inf]], 0, id="no answer"),
    ],
)
async def test_only_a_consistently_faster_member_is_probed_again(latencies, expected_index):
    async def measure_latency(index):
        return latencies[index].pop(0)

    assert await choose_member(measure_latency, 0, len(latencies)) == expected_index
    assert not any(latencies)
