# Busy aggregators missed heartbeats because they read the cluster's state in small pages

Status: fixed

Found in the logs of three full-size runs of the portfolio. Without a fault, 7, 16 and 28 shards moved, against 0 to 2 with 0.6.0. Up to ten aggregators called themselves `flapping`, and rounds stayed open for up to 24 s.

**Cause.** Single processes were silent for up to 8 s, while their loops lagged by 4 ms and their machines' other processes wrote heartbeats. Each had just opened several connections for etcd's range requests.
A node's heartbeat waits for its scan of the state. The scan read all changed keys in one range, whose pages must fit 4 MiB even if every value is a job's record at its limit. This release had doubled that limit, so a page had 15 keys
and the first 7. The heartbeats of 95 nodes then took seven round trips in a row. A slow scan also left more changes for the next one, and its confirmation repeated the pages.

A second cause showed on a surviving coordinator, whose commits took 6 s and one read 9 s. Each transaction that a hedge had sent to another member ran a scan of its own, after those of the others.

**Fix.** A scan reads the heartbeats as a range of their own, with 168 in a page, and the watched keys only from the watch's revision. A range without values gets a ninth of a reply instead of half, so an ordinary read has 149 heartbeats instead of 84.
A scan that starts after a transaction's reply serves that transaction, whichever member answers it.

**Result.** In three later runs on other machines, 4, 4 and 10 shards moved without a fault. That is still more than with 0.6.0, whose aggregators were less busy. In the cases that I read, a node's watch was late on a full link,
so that it scanned several times in a row, or its loop was slow. That part remains [open](portfolio-collapses-under-overload.md).

**Not built.** Pages sized by the usual value need a fallback for etcd 3.4's limit and another for slow links. Polling late aggregators, as for coordinators, would hide the delay and keep it in every read.

**Cost.** None is known.

**Tests.** `test_heartbeats_of_100_nodes_need_one_page_in_a_scan_and_none_in_a_read` in `tests/integration/storage/test_etcd_limits.py`, and `tests/unit/storage/test_shared_scans.py`.
