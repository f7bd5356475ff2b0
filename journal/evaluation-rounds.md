# Evaluation as a round of the training job

Scoring a model on devices needed a dummy training job, which no app knows by name and which uploads
deltas. Only the last of these designs was built. [evaluation-weights](evaluation-weights.md) has since
replaced its weights and sums.

| Design | Why not |
|---|---|
| A separate kind of job | Devices must find it, and it has no dropout history for its first round |
| Scores attached to training updates | It triples a training round's download, and a paused or finished job has no such round |
| A round that publishes an unchanged version | It consumes `max_version`, and `latest` changes for nothing |
| A round that ends as `evaluated` | Chosen. Selection, tickets, checkpoints, fencing and the privacy floor apply as they are. |

- **Receipts.** A retry after the round's end is normally answered from the manifest. Without one, the
  device would be told that its counted report was not. A fixed update ID and 8 bytes of the pseudonym
  fit the receipts of the largest cohort into the transaction that stores the result.
- **Older apps** are never invited, and must not displace newer ones from an aggregator's pool. A fleet
  without newer ones would wait forever, so the evaluation fails once it has delayed training.
- **Weights.** Arrival classes come from training rounds. A round without an upload has other times, so
  they would misclassify its devices. The round uses stratum weights alone, and waits as a probe does.
  The remaining bias was not measured.
- **Sums.** A variance needs the sum of (weight × value)², which exceeds int64 at any useful
  precision. Checkpoints hold unbounded integers as JSON.
- **Coverage.** `tests/unit/core/quality/test_scores.py` draws 500 rounds in which 90% and 30% of two locales finish,
  and requires 92.5% to 97.5% overall and per locale. If all devices of a group report the same value,
  its interval has no width, which overstates the precision of a small group.
- **Failure.** The first round with several shards never ended: the leader divided its fetch budget by
  the size of the sum, which is 0 here.
