# A secure version with a large rounding error has no mark

Status: fixed

A tester (a model) measured these errors of the mean, in process, with 24 devices of one example, `max_example_count = 8` and a `clip_norm` of 100:

| Round | Error |
|---|---|
| The first of a fixed clip norm, with norms of 1e-3 | 2.2% |
| The same with norms of 1e-5 | 110% |
| An adaptive clip norm, after the norms fall 1,000 times | 3.2% |

A fixed clip norm then blocked the next round, but nothing said that the published version was affected.

**Fix.** The error itself remains, because a plan cannot know these norms and [no sum is discarded](../secure-rules.md). Normalizing the first round of a fixed clip norm would remove it there,
but changed a plain average by 8.5% at a sigma of 0.5. A manifest has the scale, the weights and the histogram of norms, so `job status` and `job metrics` derive the bound from it
and warn above 1%. Nothing new is stored, and earlier versions get the warning too.

The tests are `test_version_with_an_error_over_one_percent_has_a_warning` and `test_imprecise_version_is_published_with_a_warning`.
