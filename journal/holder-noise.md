# The key holders add the noise

## Problem

In a secure private job the leader unmasked the exact sum and then added the noise. The guarantee therefore covered the models, but not the servers, and
[a crafted round](bugs/crafted-secure-round.md) could still isolate a device. The goal: all aggregators and coordinators, with any one holder, get no sum with less
noise than is accounted for, and one failed holder costs no round.

## Who draws it

The options were compared by reasoning. The variance is that of the published sum, over the variance that is accounted for.

| Option | Variance | Verdict |
|---|---|---|
| Devices add shares | Updates over quorum, if all are honest | Installed apps add none. Correlated noise must pass between cohorts, which Bienstock, Kumar and Polychroniadou (arXiv 2410.16161) and Ball and others (arXiv 2410.11368) do with resharing among devices. |
| Each holder adds its own | 2 | Wrong. Both holders of a pair release the same masks, so servers could average their two noises, and have only half of the variance. |
| A seed for each set of three holders | 4 | One holder knows three of the four seeds. |
| A seed for each of the six sets of two | 2 | One holder knows half of them, as with pairs. |
| Each holder draws a part, and secret-shares it to both pairs | 4/3, or 3/2 with one down | The least noise. It moves a model-sized vector between holders in each round, and a holder that is down cannot cancel its earlier noise. Not built. |
| A seed from the list's mask seeds | 2 | No setup, but a holder that has missed a round cannot cancel that round's noise. |
| **A seed for each pair** | **2** | Chosen. No message is added, and either holder of a pair releases the same bytes. |

The pair's secret is the X25519 secret of the two signing keys, so operators exchange nothing new. It needs `holder_keys` in the node file: with two holders of their own, servers
could otherwise read an index's noise from one honest holder, and have its partner add the same noise to a real sum. A rotated key starts another stream, which costs one
uncancelled noise and no privacy, since the squared sensitivities of two disjoint sets of rounds add up to at most that of their union.

## Correlation without state

The leader's filter has a buffer. A holder that restarts or misses a round would have to redraw all earlier rounds. The filter's inverse decays by 3/8 per round, so a holder runs it over only the
last six indices. Truncation lowers every coefficient of the strategy matrix, and they stay positive, so the existing sensitivity is still an upper bound. The part that is never cancelled rises from 0.200 to 0.206.
Six draws cost six times the CPU time, which is spent while the round is open.

I first wanted to draw the noise in words. The filter's rounding would then have added half to the sensitivity of a model with 8 million values. It is now drawn with a device's norm at 2^38 and rounded
afterwards, which is post-processing and costs 0.1%. That also frees the scale to change between rounds. Only the rotation is fixed.

Rounding far below the noise is useless, so such a round has the narrowest words whose rounding adds under 2% to the noise: 20 bits for 6,000 devices, instead of 24.

## The budget

| Option | Verdict |
|---|---|
| Each holder adds up what it has released | Each sum needs two of three honest holders, so servers could spend 1.5 budgets. |
| A budget per job and restore | Servers choose those, and would get any number. |
| **One budget per job ID, with numbered sums** | Chosen. Indices must rise, and two quorums share an honest holder. |

The endorsement signs the noise plan, so three holders agree on it. Devices neither see nor need it, and installed apps work unchanged. The leader takes the next index from the holders, so a sum that
was endorsed and lost is charged by the next version. Holders keep an 8-byte tag per device and sum for the participation limit.

The tail has no bound that devices enforce in one norm, so its masks are withheld, and such a job has no metrics per round. With 2% of the budget, a round's accuracy would have had a standard error of over a point.

## After a lost disk

Each released sum is in the ledgers of three holders. An emptied holder learned no earlier sum, so [losses added up](bugs/lost-holder-disks-end-participation-limit.md). Holders have no connection to each other, and trust no server.

| Option, compared by reasoning | Verdict |
|---|---|
| The leader sends its own list of participants | A deleted job has none, and dishonest servers would omit it. |
| The endorsement covers a digest of the ledger | It changes the signed message, so two upgraded holders and two of 0.6.0 would have no quorum. |
| Copy one job's ledger at its next attempt | An idle job would stay exposed, and each new job would need upgraded peers. |
| **Copy two holders' whole ledgers before any noised sum** | Chosen. Two of the three others include one that has each sum. The third follows when it answers. |

A holder cannot tell a first start from a loss, so a new cluster copies empty ledgers. A database of 0.6.0 copies none, which keeps the rolling upgrade.

A page is encrypted with a key from the two holders' pinned signing keys. Signatures would have shown the servers the tags of deleted jobs. The page is bound to its sender, its first row and a random ID
of the new database, so servers can neither replay one from before the loss, nor skip rows, nor return a holder's own page to it. They can only withhold pages, and the holder then refuses.

One false page only adds refusals: lists are united, and a job ID gets the budget with the [most votes](bugs/single-holders-budget-spreads.md), or none in a tie.

The first version had pages of 4 MiB, and ran `np.unique` on every list inside the transaction. On busy cores that held the database for over 5 s, and another request failed with "database is locked".
Pages now have 1 MiB, and only lists that differ are united.

## What remains

- Without `job_budgets`, servers can use another job ID, with any noise or none.
- A holder that has lost its disk counts as the one faulty holder until it has copied the ledgers. If a dishonest holder omits a sum that the third has missed, that sum stays unknown to it.
- Example counts, and whether a device reports, are outside the guarantee.

The [review](holder-noise-review.md) has further limits.
