# An aggregator's memory grew with every version

Status: fixed

An independent tester (a model) found it: three tiny jobs took the aggregators from 272 to 470 MB in 3,300 versions. `benchmarks.endurance` does not show it. There, an aggregator grew by 7 MB from version 1,000 to 5,000, and a coordinator by 2 MB.

**Cause.** The live bytes were constant, and the heap gained one or two free blocks of 16 to 60 KB per version. An aggregator keeps 300 freed blocks of each small size, and had Python's objects in the same heap.
Both [save CPU time](../member-cost.md). Each small block that lands among a version's buffers and then stays, in that cache or in one of Python's, keeps them from merging. With few devices, the 19,200 entries fill over thousands of versions.

Each aggregator of one cluster had other settings, in three runs with 16 KB models:

| Python's objects | Cached blocks per size | KB per version | Over versions |
|---|---|---|---|
| In the heap | 300 | 87; 87; 71 | 1,000; 300; 2,600 |
| In the heap, with one arena | 300 | 71, at half the load | 1,000 |
| In the heap | 7 | 41 | 1,000 |
| In the heap | 300, filled at the start | 90 | 300 |
| In Python's own pools | 300 | 31 | 1,000 |
| In Python's own pools | 7 | 0, at less load | 300 |
| **In Python's own pools** | **300, filled at the start** | **17; 8** | 300; 2,600 |

**Fix.** The last row. A full cache takes no further block, so those merge. My first guess was that filling it would be enough, but Python's objects drain and refill it all the time.
The cache of 7 would cost the 10% of CPU time that the larger one saves. `malloc_trim` was not tried: it splits the heap's huge pages, and the kernel joins them again with their holes.

In the longest run, the old settings took an aggregator from 275 to 459 MB between versions 200 and 2,800, and the new ones from 272 to 293 MB. It had one step of 7 MB, and otherwise steps of 1 or 2.
**The growth from version 5,000 to 50,000 was not measured:** the available cores gave three versions a second. So it is not shown that the remaining 8 KB per version end.

**Cost.** 10 MB per aggregator. The shared heap had saved 2.4% of the CPU time per request in one run, which was not measured again. Selectors and the simulator keep it.

**Test.** `test_filled_block_cache_keeps_no_freed_buffer_from_merging` in `tests/unit/system/test_process_memory.py` shows the cache's part. No test runs the hundreds of versions that would show both.
