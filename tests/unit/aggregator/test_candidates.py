import asyncio

from rookfl.aggregator.checkin.candidates import CandidatePool
from rookfl.core.devices.selection import Candidate

PROFILE = Candidate("en/0")


async def add_candidates(pool, ranks):
    tasks = {r: asyncio.create_task(pool.wait_for_release(bytes([r]), PROFILE)) for r in ranks}
    await asyncio.sleep(0)
    return tasks


async def test_lower_ranks_displace_higher_ones():
    pool = CandidatePool(round_id=1, cohort_size=2, hold_seconds=600, return_seconds=600)
    tasks = await add_candidates(pool, [9, 3, 7, 8, 5])
    assert list(pool.get_candidates()) == [bytes([3]), bytes([5])]
    assert await asyncio.gather(tasks[7], tasks[8], tasks[9]) == [True] * 3
    assert not tasks[3].done()
    pool.release_all()
    assert await asyncio.gather(tasks[3], tasks[5]) == [True] * 2


async def test_disconnected_device_is_no_candidate():
    pool = CandidatePool(round_id=1, cohort_size=2, hold_seconds=600, return_seconds=600)
    task = (await add_candidates(pool, [1]))[1]
    task.cancel()
    await asyncio.wait([task])
    assert not pool.has_candidates()


async def test_pending_device_stays_a_candidate_for_return_seconds():
    for return_seconds, expected in [(600, {b"1": PROFILE}), (0, {})]:
        pool = CandidatePool(
            round_id=1, cohort_size=2, hold_seconds=0, return_seconds=return_seconds
        )
        assert not await pool.wait_for_release(b"1", PROFILE)
        assert pool.get_candidates() == expected


async def test_candidate_counts_only_after_its_delay():
    pool = CandidatePool(round_id=1, cohort_size=2, hold_seconds=0, return_seconds=600)
    await pool.wait_for_release(b"recent", PROFILE, delay_seconds=600)
    await pool.wait_for_release(b"late", PROFILE, delay_seconds=-1)
    assert list(pool.get_candidates()) == [b"late"]


async def test_candidate_that_does_not_count_yet_displaces_none():
    pool = CandidatePool(round_id=1, cohort_size=2, hold_seconds=0, return_seconds=600)
    for pseudonym in (b"7", b"8"):
        await pool.wait_for_release(pseudonym, PROFILE)
    for pseudonym in (b"9", b"1", b"2"):
        await pool.wait_for_release(pseudonym, PROFILE, delay_seconds=600)
    assert list(pool.get_candidates()) == [b"7", b"8"]
    assert [pseudonym in pool for pseudonym in (b"1", b"2", b"9")] == [True, True, False]


async def test_reported_candidate_is_not_displaced_until_the_next_report():
    pool = CandidatePool(round_id=1, cohort_size=1, hold_seconds=0, return_seconds=600)
    await pool.wait_for_release(b"9", PROFILE)
    assert list(pool.report_candidates()) == [b"9"]
    for pseudonym in (b"8", b"7"):
        await pool.wait_for_release(pseudonym, PROFILE)
    assert [pseudonym in pool for pseudonym in (b"7", b"8", b"9")] == [True, False, True]
    assert list(pool.report_candidates()) == [b"7"]
    for pseudonym in (b"6", b"5", b"4"):
        await pool.wait_for_release(pseudonym, PROFILE)
    assert b"9" not in pool


async def test_devices_that_cannot_evaluate_displace_none_that_can():
    pool = CandidatePool(round_id=1, cohort_size=2, hold_seconds=60, return_seconds=60)
    pool.has_evaluation = True
    waits = [pool.wait_for_release(bytes([rank]), PROFILE, 0, rank >= 15) for rank in range(30)]
    tasks = list(map(asyncio.create_task, waits))
    await asyncio.sleep(0)

    assert list(pool.get_candidates()) == [bytes([0]), bytes([1])]
    assert list(pool.get_candidates(is_evaluation=True)) == [bytes([15]), bytes([16])]
    pool.release_all()
    assert all(await asyncio.gather(*tasks))
