# The documents contradicted each other

Status: fixed

A reviewer (a model) who listed the promises found 18 contradictions.

| Subject | Outcome |
|---|---|
| Wall clocks | [The code was fixed](holder-counts-depend-on-wall-clock.md). |
| [Polling](polling-gains-invitations.md), [sampled rows](sampled-rows-exceed-clip-norm.md), [accuracy](overlapping-speeds-hide-dropout.md), [old disks](old-disk-of-release-0-5-is-trusted.md), [a low restore bound](low-restore-bound-reuses-version.md) | The promise stands, and each is a bug with its own file. |
| The clip norm and privacy with modified apps in a secure job | [No fix exists without a new mechanism](../remaining-limits.md). The two promises now link to that documented limit. |
| A failed domain and the quorum | The limit stays: an upload that starts again can miss the deadline. Receipts are kept. |
| Earlier models in releases, retained releases, optional keys, the dashboard's tokens, monitoring of private jobs, spilled uploads, `serves_latest`, JavaScript's evaluations, a second restore, even numbers of coordinators | The code was right, and one page omitted a condition that it now states. |
