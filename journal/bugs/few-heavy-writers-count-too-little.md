# Few heavy writers with most of the text count too little

Status: fixed

After format 5 had widened the direction factors to 4, an independent tester (a model) wrote a new population, in which 7.5% of the phones hold 63% of the text.
They got 51% to 53% of the weight. An ideal server's worst gap is at most 1.62 points. A real cluster on busy cores had 3.65.

The classes separate these writers well. Three limits held their weight down, and each hid the next:

1. Example counts were capped at 8 times their 90th percentile, which is a light writer's if under a tenth are heavy. Now a count of up to 64 times
   that percentile counts in full if 30 devices reach it. Fewer devices, and absurd counts, keep the old cap.
2. Direction factors and the groups' text ratios were at most 4. They are now at most 8, so a crafted delta can also reach a higher factor if such writers exist.
   A first version also allowed 1/8. Another independent tester (a model) showed that a class of very light writers then halves the third limit, so the lowest factor stays 1/4.
3. No weight may exceed 12 times the mean, whichever devices finish. The plan must therefore assume that no heavy writer does, and caps them at about 10 times a light one.
   Format 6 bounds one faulty device by [a quorum of weight](../weight-quorum.md) instead.

Format 5, one run per seed, on the virtual clock:

| Change | Worst gap of the last 10 versions, three seeds | Their weight |
|---|---|---|
| None | 4.22, 3.83, 3.42 | 51% to 53% |
| Class bounds of up to 2 standard deviations | 4.22, 3.74, 3.61 | 50% to 53% |
| Only the second limit lifted | 2.94, 3.56, 2.92 | 52% to 54% |
| The first lifted, with wider class bounds and counts to the power 9/8 | 2.34, 3.56, 2.64 | 54% to 55% |
| **The first two lifted, as built** | 2.52, 3.20, 2.19 | 54% to 56% |

With these writers in a locale of their own, the first seed has 3.48, and had 3.53. The populations with 15% heavy writers and with a slow minority pass all their seeds, with at most 1.3.

`test_few_heavy_writers_count_nearly_as_their_text` in `tests/unit/core/weighting/test_direction_classes.py` shows that they now have their weight. `tests/unit/core/weighting/test_minority_weights.py` tests the first two limits.
