# A minimum quorum that the operator token cannot lower

## Problem

`rookfl job update --set quorum=1` made the next version one phone's delta. A second phone then read
35 of the first one's 43 words from the difference of two versions. The operator token is shared by
everyone who runs experiments, so one typing error or one curious user was enough.

## Decision

`min_quorum` is a key of the coordinators' node files, which only those who administer the hosts can
change. `deployment generate` writes 1,000, and a local cluster has 1.

- Refusing commands alone is not enough: a restored backup, or a job older than the floor, never
  passes through `job create` or `job update`. So the leader also checks before it opens a round, and
  such a job is `blocked` with the reason.
- Each coordinator puts its value in its heartbeat, and the highest applies. If each used its own, a
  partly copied change could be bypassed by choosing a coordinator, or by waiting for an election.
- `min_metric_group_size = 1` is the same fault for metrics, so a floor also keeps it at 10 or more.
- 1,000 is a judgment, not a measurement. It is a third of the default quorum, which leaves room for
  smaller experiments. No count makes a plain mean private, since a word that one phone typed still
  moves its row. It only makes that word unattributable; differential privacy is the guarantee.

Considered and not built:

- A default of 1,000 in the node file itself. A rolling upgrade would then block every smaller job of
  an existing deployment before its operator could add the key, which 0.3.0 refuses to read.
- Abandoning a round in which one update holds a large share of the weight. The operator alone cannot
  cause that, because a stratum's weight is limited to a multiple of the mean whatever
  `population_shares` says. The check would let one phone that declares many examples abandon rounds.
