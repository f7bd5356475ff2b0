# The dashboard loses the reader's position, selection and focus

Status: fixed

Found by an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| A link to a round opened on the charts, 8 times of 8 | The page scrolled before the charts had their height. The anchor was then the charts' section. | The linked section stays in view until the reader scrolls or clicks. One more scroll after the first series would not suffice, since that series can be empty. |
| A refresh moved the list of attempts | A new row shifted the scrolled list. The page's anchor was the first visible section, often the funnel, whose height changes. | A scrolled log keeps its first visible row. The anchor is a section that starts in the upper half of the screen, if there is one. |
| The page moved by a line when it became stale, in a test on a busy machine | The statuses became `unknown` after the position was restored | They change before it. |
| A refresh cleared a selected legend value | The same text was assigned again | Text is assigned only if it differs. |
| A banner's link lost the focus | Banners without an ID were matched by position | Those with a link have an ID. |
| At up to 1,260 px, 24 jobs took two to three screens, and nothing counted the paused ones | Each job became a grid of labelled values | The overview stays a table down to 1,001 px. Below that, it wraps as text and scrolls within 70% of the screen. Its heading counts the jobs by status. |

**Cost.** On a phone, a long list of jobs scrolls inside the page.

**Tests.** `test_dashboard_refresh.py` and `test_job_rows.py` in `tests/integration/coordinator/dashboard`, in Chromium at 360 to 1,280 px.
