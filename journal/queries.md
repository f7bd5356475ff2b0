# Federated queries

## Problem

A model predicts only the words of its vocabulary, and nothing could learn which are missing. A count sketch that was disguised as a model found 18 of the top 50 words, and only from a list of candidates.
The goal: at epsilon 1 and delta 1e-8, with 200,000 phones, 5 minutes and 100 KB per phone, a recall of 0.9 for the 100 most widely held unknown words, and a precision of 0.95.

## A query is a job

| Option, compared by reasoning | Verdict |
|---|---|
| A queue in a training job, like evaluations | It would need its own targeting, budget, storage, backup and verification, and a masked round inside a plain job. About 100 files know of evaluations. |
| **A job whose model is the query's state** | Chosen. A round publishes the next state as a version. Key holders need no change, and aggregators only schedule its assignments. |

The job ID is the name that an app allows and for which key holders keep a budget. `select_arithmetic` gives a query its plan and derivation, so `rookfl verify` repeats the search for words from the stored sums.
No query is exact: nobody asked for one, and it would reveal rare words. A first round has no dropout history, so a histogram or a mean spends one round on measuring it.

## Finding words

A sum has a noise of 7.7 device norms, and at most 65,536 invitations. In the built-in corpus a phone has 14 unknown words, and a typical holder of one has over 20. The vocabulary is that corpus's 2,000 most
common words, so the rest are nearly equally common: 0.42% of the phones hold the first, 0.37% the 100th and 0.24% the 1,000th. One round measures a top word at 4 standard deviations. Skewed dropout
leaves a tenth of those words with under a quarter of their holders, and so under 2.

`python -m experiments.heavy_hitter_methods`, with 325,000 invitations, gives these recalls in three seeds. The chosen method had a precision of 1 in each.

| Method | Skewed dropout | Even dropout | Verdict |
|---|---|---|---|
| Invertible Bloom lookup table, sampled to 100 KB | 0 | 0 | It needs exact sums. Servers read about 850 words that under 0.005% of the phones hold. |
| Prefix tree, 12 rounds of 1 letter | 0.53, 0.45, 0.44 | 0.70, 0.66, 0.63 | Each round has too few phones. |
| Prefix tree, 6 rounds of 2 letters | 0.62, 0.64, 0.65 | 0.91, 0.87, 0.86 | See below. |
| Prefix tree, 5 rounds of 3 letters | 0.52, 0.63, 0.51 | 0.79, 0.86, 0.75 | More children need a higher threshold. |
| **Hash, then spell** | 0.62, 0.61, 0.61 | 0.93, 0.94, 0.96 | Chosen |

The trees' figures are upper bounds. They know an alphabet of 40 letters, and their vectors have any length: the 2-letter tree would need millions of values, where 100 KB hold 32,000.
It also ends at 11 letters, and any UTF-8 word of 24 bytes would need 13 rounds.

The chosen method has five rounds for any length and script:

1. **Locate.** A histogram of the words' hashes gives the common buckets.
2. **Spell,** three times. For each word in those buckets, a device adds ±1 per byte, at an index that is hashed from the bucket and the earlier bytes. A beam search follows the bytes, and the bucket's hash
   confirms the end. Found words are subtracted, train a model of byte pairs for the next pass, and free their buckets' share of the devices' norm.
3. **Count.** A histogram of the candidates, from new devices, gives the estimates and removes wrong spellings.

What each step of the tuning did, in one or two seeds with skewed dropout:

| Variant | Recall |
|---|---|
| Two rounds locate, and two spell 2,000 buckets | 0.03 |
| The same with 600 buckets | 0.37 |
| One round locates, and three spell 400, 800, 1,200 or 1,600 buckets | 0.53, 0.65, 0.51, 0.01 |
| The buckets above 3.6 standard deviations, about 880, with weights in the count | 0.36 |
| The same, with a penalty for a word that is not the best of its length | 0.69 and 0.58 |

I first asked for as many buckets as possible. Their words interfere, and the search fails abruptly. I also took a high score with the right hash for proof, but a true prefix with a wrong end has both:
two thirds of the "confident" words were wrong, and spoiled the subtraction.

Only the count has dropout weights, capped at 1.5 times the mean. In the search they would lower the fast phones' signal and raise nobody's.

## The second tuning

`experiments.heavy_hitter_methods` now weights by each stratum's completion rate, as a cluster does. Of the top 100 words, about 72 were in a selected bucket, 64 were spelled and 62 passed the count.
The count also discarded 400 of 1,000 right spellings. Each setting below ran on seeds 0 and 1, with the count's threshold at 1.5.

| Setting | Recall |
|---|---|
| A beam of 8, 16, 32 or 96 | 0.64 and 0.60; 0.65 and 0.63; 0.64 and 0.64; 0.56 on one seed |
| A confident score of 5, with a beam of 32; of 15, with a beam of 16 | 0.60 and 0.64; 0.64 and 0.65 |
| With a beam of 16: the search ends 8 below its best score | 0.65 and 0.65, in about 0.6 of the time |
| With a beam of 16: a rank penalty of 4, a lower limit per byte, weaker candidates, or 25 passes | 0.61 to 0.65 |
| 1,200 or 1,500 buckets, with a beam of 16 and a confident score of 15 | 0.63 and 0.65; 0.67 and 0.66. Rejected: it is twice as slow, and 1,600 buckets have failed abruptly before. |

I expected a wider beam to help. It finds more wrong words with a confident score, and their subtraction hides right ones. The defaults are now a beam of 16, a confident score of 15 and a loss of 9.
With 30 words in three scripts near the noise, that loss or that score changed the words found in eight seeds from 232 to 229 or 231 of 240.

The count's threshold now falls from 3 to as low as 1.5 standard deviations while the counts below its negative show that under 2% of the reported words are wrong spellings. It stays at 3 with fewer than 50 words.
Both changes only process noised sums, so the guarantee is the same. On seeds 2 to 4, which the tuning did not use:

| | Recall | Words | Precision | CPU-seconds of the first search, and of each later one |
|---|---|---|---|---|
| Before | 0.62, 0.63, 0.63 | 621, 634, 634 | 1.0 | 19 to 33, and 11 to 16 |
| The search's settings alone | 0.63, 0.65, 0.66 | 632, 660, 637 | 1.0 | 3 to 9, and 3 to 5 |
| **With the threshold** | 0.65, 0.67, 0.70 | 887, 888, 893 | 0.997 to 0.999 | The same |
| That, with even dropout | 0.96, 0.97, 0.94 | 986 to 1,032 | 0.996 to 1.0 | 1 to 2, and 5 to 7 |

### What bounds the recall

`python -m experiments.heavy_hitter_bounds` replaces the search by a threshold, which is fitted to the real search. Each row is the mean of three seeds, for the best of three numbers of buckets. It is a model and no proof.

| Variant, with at most 200,000 answers | Recall |
|---|---|
| As built | 0.64 |
| A second round that locates, among the 4,000 strongest buckets | 0.62 |
| Dropout weights in the spelling | 0.53 |
| Four or three larger rounds, beyond the limit of a cohort | 0.63, 0.59 |
| A decoder that needs half the energy | 0.76 |
| 4/3 of the accounted noise variance instead of [twice](holder-noise.md#who-draws-it), or only that variance | 0.71, 0.75 |
| Invitations in inverse proportion to a stratum's completion rate, in five or eight rounds | 0.68, 0.81 |

No single change reaches 0.9. The missing words belong to phones of which a fifth answer, and their signal in one round is about 1.6 standard deviations. I expected larger rounds to help, but more words then interfere in fewer sums.
The last row gains most. It was not built, since it needs a stratified selection and 520,000 invitations, and takes eight rounds' time.

## Searching in levels

The tuning above used words of nearly equal frequency, all near the noise. With Zipf frequencies, [less noise lost common words](bugs/less-noise-loses-common-words.md).
Each cell below is one offline run of `advance_state`: 6,000 answers a round, each with 10 draws from 5,000 random words, and a size limit of 64. It has the words found, and in brackets how many of the top 70 are missing.

| Search | Letters | Deviation 4 | 1.5 | 0.6 | 0.1 |
|---|---|---|---|---|---|
| One level, 1,500 buckets (format 6) | Latin | 190 | 466 | 42 (35) | 76 (8) |
| One level, 300 buckets | Latin | 190 | 420 | 551 | 637 |
| | Cyrillic | 159 | 377 | 169 (2) | 37 (37) |
| | Thai | 133 (1) | 195 (7) | 31 (39) | 25 (45) |
| That, with the limit per byte in the residual's deviation | Thai | 133 (1) | 33 (39) | 17 (53) | 22 (49) |
| Levels, ending once 5% of the residual would exceed 3 deviations | Thai | 156 | 124 | 155 | 233 |
| Levels, ending at 20% | Thai | 156 | 414 | 794 | 491 |
| Levels that search only buckets above 12 deviations | Thai | 144 (1) | 412 | 734 | 240 |
| **Levels, with buckets above 6** | Latin | 187 | 517 | 642 | 695 |
| | Cyrillic | 180 | 467 | 962 | 862 |
| | Thai | 156 | 414 | 794 | 667 |

My first two guesses were wrong. Fewer buckets only move the failure to longer words and less noise, and would cost the flat distribution its recall. Rescaling the limit did not help.
A level keeps the words of earlier ones, so a failure at a low level can no longer lose them, and a rule for ending early only lost words.
The rarest words still vary: the count at 0.1 is below that at 0.6 in two scripts. A round's search of Cyrillic words at 0.6 or 0.1 took 2 to 8 CPU-seconds, against 5 to 13 with one level.
If no bucket exceeds 30 deviations, there is one level, so the search near the noise is unchanged and its low recall has another cause.

## On a cluster

`python -m benchmarks.word_discovery --process-count 18`, once, on 32 shared cores, with 325,000 invitations and 194,940 answers:

| | Target | Measured |
|---|---|---|
| Recall | 0.9 | 0.63 of 639 words. A miss. |
| Precision: reported words that at least 0.05% of the phones hold | 0.95 | 1.0 |
| The 100 first reported words that are among the true 100 | | 0.24, because the first 1,000 differ by less than the noise |
| Time | 300 s | 730 s. A miss. Four rounds took 76 to 85 s each, and the last 403 s. |
| A report | 100 KB | 97,448 bytes, but repeated uploads were not counted |
| Planted strings in any state or result | 0 | 0 of the 262 that sampled phones held |

The recall is that of the first round: words of the slowest dialects do not reach the selected buckets. A sum of more than 65,536 invitations would help, since its noise stays the same.
With the vocabulary of the speeches alone, the unknown words are slang with a steep distribution. A run with 6,098 answers at epsilon 20 then had a recall and a precision of 1.

The time showed a fault of all masked rounds. Each key holder used about one core and registered about 900 reports per second, and 39,000 phones uploaded at once. Uploads timed out after 8 s and were repeated,
aggregators took that for their own failure and gave up their shards, and the job was `blocked`. In the last round nearly all shards moved to one aggregator. The round then passed its deadline, and waited out its extension.

| Change | With 1,500 invited and throttled key holders, one run each |
|---|---|
| A shard does not fail while the holders register other reports | The job was never blocked, but no update counted for 21 s, and phones uploaded 383 KB per answer. |
| A query's assignments are also spread over time (for this run, 30 per second) | No stall, and 109 KB per answer, with the incomplete uploads of dropouts |

`python -m benchmarks.word_discovery --cohort-size 32500 --epsilon 2.08` ran three times with both changes and the [second tuning](#the-second-tuning), at 6843ffa2 on an idle 32-core EPYC.
It has half the phones and half the noise, and the same rate of assignments. All versions were verified, and none of the 262 planted strings that sampled phones held was decoded.

| Run | Seconds | Recall | Words | Precision | Answers | Uploaded per invitation |
|---|---|---|---|---|---|---|
| 1 | 266 | 0.65 | 847 | 1.0 | 92,837 | 70 KB |
| 2 | 250 | 0.62 | 871 | 0.998 | 97,820 | 59 KB |
| 3 | 255 | 0.64 | 927 | 0.995 | 97,762 | 70 KB |

No job was blocked. At 40% dropout, one report per answer is 58 KB per invitation, so two runs still repeated about a fifth of their bytes. The first run's second round closed with 14,601 answers instead of 19,500, for an unknown cause.
The full size was not repeated. It spreads each round over 25 s more, which gives about 380 s, and so misses the target.

The rate is a constant, so slower key holders still cause repeated uploads,
and so can a large secure training round. An aggregator could keep a complete body for the retry, or pace by the backlog. Neither is built.

## The privacy argument

**Claim.** Fix which devices answer in which rounds, and their weights. Replacing one device's values by none changes all that servers, operators and other devices see by at most (epsilon, delta).
It holds against all servers with any one key holder if the holders list the job ID in `job_budgets`. Otherwise servers must ask for the noise, as in [training](holder-noise-review.md).

| Step | Where to check it |
|---|---|
| 1. For any state and values, a device's vector has a norm of at most 1. A mean has two values of at most 1/√2, a histogram's sum to 1, and words are divided by their norm after all collisions. | `create_vector`, `AnswerEncoder.kt`, `test_no_values_exceed_the_norm_that_the_noise_covers` |
| 2. Its words are that times at most `unit`, rounded toward 0. It refuses a `max_norm` below `unit + 1`, which covers floating-point errors, and a weight above `max_weight`. | `encode_answer`, `decode_answer_plan` |
| 3. Nothing else that it sends depends on its values. The report has a fixed size, no tail and an example count of 1, also without values. Long words, NaN and values of another type are omitted, and raise no error. | `create_answer`, `filter_values` |
| 4. Each pair of holders adds discrete Gaussian noise of `noise_multiplier × max_norm` to every value, read from the descriptor that the device's envelopes bind. Servers get no sum without it. | `draw_noise`, `get_max_norm`, unchanged |
| 5. The sums use the series `evaluation` of an exclusive budget: independent noise, and a device in at most one sum of the job ID, also if that sum is lost. The holders enforce both. | `describe_attempt`, `create_noise_budget`, `budget_ledger.py` |
| 6. One such sum has the whole (epsilon, delta), by OpenDP. Each device is in one, so all rounds compose in parallel, although each question depends on earlier sums. | `test_all_rounds_together_have_the_budget` |
| 7. Buckets, candidates, results and the stored state are functions of noised sums. The weights follow from strata and completions. | `advance_state`, `derive_query_plan` |
| 8. The question is in the model, whose digest the holders sign, and a device reads no copy of it. Step 1 does not even need an honest question. | `_verify_descriptor` |

**Rare words.** A string that k devices hold is decoded, or reported, with at most e^(k × epsilon) times its probability without them, plus the group's delta. Without them it is a guess among all strings.
In signal terms, k devices add at most k to a sum whose noise is 7.7. A server that already suspects a string can put it among the candidates, and learns its count with that noise.

**Not covered,** with one more case in the [review](queries-review.md).

- Whether and when a device answers. An app that declines, fails or is slow because of its values reveals that.
- A device cannot see the noise plan, so it cannot refuse a large epsilon. `job_budgets` does that.
- A modified app can send any words. One such report spoils a sum, which is then abandoned if its norm is impossible.
- Each query has its own budget, and a release's privacy report only says to add that of the query behind its vocabulary.
- Comparing any two sets of values of one device doubles the sensitivity.

## The vocabulary

A model's metadata has its word list, so every version, backup and later `[source]` has the list that belongs to its rows, and a release copies it into an artifact. Quantized copies have no metadata, so rounds do not pay for it.
A tensor would have broken apps that load every tensor, and the settings hold only 16 KiB.

The simulator's kernels assumed a vocabulary that is a multiple of 16, and corrupted the heap with 9 words. Other sizes are now padded.
