# The dashboard's page: libraries, staleness and small screens

## Problem

The hand-written SVG gave each point a 19 px target, so with 95 versions the next point covered it.
Touch and keyboard reached none, and beyond 300 versions only means were left. The hand-written update
matched nodes by index, so a new row took the focus and the selection from all the others. A dead
coordinator left a green page, with its warning scrolled out of view.

## Decisions

| Need | Chosen | Considered, and not built |
|---|---|---|
| Charts | Chart.js (233 kB): lines, stacked bars and decimation, with no inline style or `eval` | uPlot, which leaves stacking to the caller |
| Updates | Idiomorph (11 kB), which matches rows by ID | Rendering in the browser, which needs a build step |
| A version's value | The pointer's x is rounded to a version; arrow keys and a number field also select one | Tooltips: a phone has fewer pixels than a job has versions |
| Chart data | An append-only list, of which the browser fetches the new part | Data in each refresh, which grows with the job's age |
| Staleness | A timer and a sticky banner. Statuses read `unknown`. | Waiting for a request to fail, which takes 8 s with a paused process |
| Tables on phones | Each row becomes a grid of labelled values | A sticky first column, with which the other edge still cuts numbers |
| Sorting and totals | On the coordinator, from URL parameters | In the browser, where a shared link loses them |

Two additions to Idiomorph keep a selection. The whitespace around rows is removed first, so that no row
has to move. A row that is focused or selected stays after it has left the list.

## Cost

A locale's mean needs each stratum's weight, so a summary now decodes the updates: 0.94 ms instead of
0.42 ms for a manifest of 3,600 updates (`timeit`, best of 9). Weighting by device counts would be free,
but would undo the dropout correction within a locale. A summary with two metrics and 8 locales has about 500
bytes.

## Found on the way

- The page divided by zero for a restored or recreated job, whose marker round invites nobody.
- The manifests of a recreated job were looked up in the deleted job's generation, so it had no charts.
- On a phone, the list of nodes showed four of six and looked complete. Nodes with problems are now first.
