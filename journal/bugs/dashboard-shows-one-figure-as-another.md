# The dashboard shows one figure as another

Status: fixed

A tester (a model) found five cases at d4def0b. In each, the page substituted a nearby value for one that it did not have.

| Case | Cause | Fix |
|---|---|---|
| A link to a version without metrics showed another version's | The readout clamped every version to the measured range | Only the pointer and the arrow keys move to a measured version. A typed or linked one shows "no value". |
| A restarted coordinator showed "0 of 6" and "There is no leader" | It had read etcd, but its failure detector had not yet classified the nodes | The page is stale until it has |
| A failing `/dashboard/series` froze the charts | The error was discarded | The chart says so, and turns grey |
| The readout stayed on an old version | No handler for a leaving pointer, and a scroll begins with `pointerdown` | A click selects, and leaving ends the preview |
| "Downloaded" was 145 of 87 invited | A download names no round, and a member makes several | It is no stage of the funnel any more, but a count of files. A count of devices would need the aggregators to share sets of members, and would still miss a CDN. |

**Tests.** `tests/integration/coordinator/dashboard/test_dashboard.py` and `test_dashboard_views.py`, in Chromium.
