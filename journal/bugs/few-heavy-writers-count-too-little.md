# Few heavy writers with most of the text count too little

Status: open

After format 5 had widened the direction factors to 4, an independent tester (a model) wrote a new population, in which 7.5% of the phones hold 63% of the text.
They get 51% to 53% of the weight. An ideal server's worst gap is at most 1.62 points. A real cluster on busy cores had 3.65.

Two fixes were tried on the virtual clock, with one run per seed. Neither was kept.

| Change | Worst gap of the last 10 versions, three seeds | Their weight |
|---|---|---|
| None | 4.22, 3.83, 3.42 | 51% to 53% |
| Class bounds of up to 2 standard deviations, so that the top class is smaller | 4.22, 3.74, 3.61 | 50% to 53% |
| Factors within 8 of 1 | 2.94, 3.56, 2.92 | 52% to 54% |

The second still misses, and lets a crafted direction buy more weight. The share hardly moves in either, so the cause is probably elsewhere.

`test_few_heavy_writers_count_nearly_as_their_text` in `tests/unit/test_direction_classes.py` shows the missing weight.
