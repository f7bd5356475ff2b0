# Journal

One entry per design decision. An entry names modules and figures as they were when it was written.

## Rounds and selection

- [selection](selection.md): Selection: time slots, then the lowest keyed hashes
- [pace-steering](pace-steering.md): Pace steering: slots that stay valid, and a period from measured supply
- [own-slots](own-slots.md): Devices compute their slots, and the server accepts only those that a sleeper knows
- [invite-ahead](invite-ahead.md): Inviting ahead: a queue of stored cohorts, and reports in memory
- [close-rule](close-rule.md): Closing a round, and growing the cohort
- [closing-from-arrivals](closing-from-arrivals.md): A round closes by its own arrivals, and fails only at its deadline
- [shorter-rounds](shorter-rounds.md): Shorter early rounds, with a lower weight limit
- [small-languages](small-languages.md): Cohorts of 2,000 and 600
- [time-budget](time-budget.md): A time budget from ready reports
- [unplanned-devices](unplanned-devices.md): Waiting for devices that follow no plan
- [round-gap](round-gap.md): Between two rounds: overlap every step, and let etcd confirm
- [publication](publication.md): The fixed time of a round: from its close to the next round's first assignment
- [multi-job-check-in](multi-job-check-in.md): One check-in for several jobs, and what check-ins cost
- [portfolios](portfolios.md): One file for all jobs, and the most specific locale
- [targeting](targeting.md): Targeting, arms and source versions

## Aggregation and transfers

- [exact-accumulation](exact-accumulation.md): Exact accumulation: int64 fixed point with a linear checksum
- [checkpoints](checkpoints.md): Checkpoints: replicate the running sum to memory, then commit its digest
- [tensor-roles](tensor-roles.md): Tensor roles
- [encodings](encodings.md): Transfer encodings
- [sampling](sampling.md): Uploads of sampled rows, sized to the link
- [difference-downloads](difference-downloads.md): Difference downloads: previews, three variants of a coarse copy, and no chain
- [first-downloads](first-downloads.md): Coarse copies of a random version 0, a faster encoder, and the guard on coarse copies
- [derived-files](derived-files.md): Deriving each download once, and the floor of its bytes and CPU time
- [cdn](cdn.md): Encrypted files on any CDN
- [upload-retries](upload-retries.md): Retried and concurrent uploads, and invalid metric values
- [outliers](outliers.md): Rejecting the updates of faulty devices
- [minority-clipping](minority-clipping.md): Clipping that keeps an honest minority
- [delayed-uploads](delayed-uploads.md): Can a delayed upload count after a 409 or 422?
- [broken-builds](broken-builds.md): A broken build on most devices: outlier limits, and the guard by app version

## Learning

- [dropout-correction](dropout-correction.md): Dropout correction without informative declarations
- [measured-weights](measured-weights.md): Weights from measurements
- [heavy-writers](heavy-writers.md): Heavy writers and near ties
- [weight-quorum](weight-quorum.md): A quorum of weight
- [interruption-rates](interruption-rates.md): Devices report how often they are interrupted
- [direction-classes](direction-classes.md): Groups by the direction of a delta
- [mixed-direction-classes](mixed-direction-classes.md): Light writers in a class of heavy ones
- [target-mix](target-mix.md): The target mix: a bounded boost for small locales
- [cold-start](cold-start.md): The first rounds of a job
- [drift](drift.md): Drift correction: a step budget and a proximal term
- [proximal-term](proximal-term.md): The proximal term is applied by the optimizer's step
- [server-optimizer](server-optimizer.md): Server optimizer: whitened steps, relative to each tensor
- [adaptive-rate](adaptive-rate.md): A rate that is safe from 3 to 6,000 updates
- [step-size-control](step-size-control.md): Step sizes from the devices' updates
- [measured-step-bounds](measured-step-bounds.md): A step exceeds the devices' own only where it was measured to be too short
- [device-penalties](device-penalties.md): One fit for every penalty on the devices
- [value-evidence](value-evidence.md): An unused value is told from a trained one by the noise of the others
- [penalized-fine-tuning](penalized-fine-tuning.md): Fine-tuning with a penalty on the devices, against the devices' own objective
- [biased-deltas](biased-deltas.md): A tensor whose deltas never stop predicting a gain keeps its step bound
- [published-average](published-average.md): Publishing the average, and a second moment per value
- [random-start](random-start.md): Fewer rounds from a random model, and the remaining ones against an oracle
- [real-text-targets](real-text-targets.md): Real text and small cohorts against d4def0b, their targets and their floors
- [optimizer-threads](optimizer-threads.md): The optimizer's step on several cores
- [declared-ties](declared-ties.md): A private job declares its ties
- [private-averaging](private-averaging.md): A private job at the full rate publishes an average of its iterates
- [preconditioner-choice](preconditioner-choice.md): Shampoo, SOAP, Muon and averaging
- [two-sided-preconditioner](two-sided-preconditioner.md): Why deep models stayed behind, and a two-sided preconditioner
- [fewer-rounds](fewer-rounds.md): Fewer rounds: steps for wide layers, a fast start, and more local steps

## Evaluations and releases

- [evaluation-rounds](evaluation-rounds.md): Evaluation as a round of the training job
- [evaluation-weights](evaluation-weights.md): Whom an evaluation represents
- [releases](releases.md): Releases, gates and the webhook
- [release-routing](release-routing.md): One job name for every language's release, and numbers that rise with the route
- [release-artifacts](release-artifacts.md): Artifacts, the 8-bit copy and the signature
- [artifact-store](artifact-store.md): A bucket as the CDN's origin, leaving a slow CDN, and the release wave
- [release-provenance](release-provenance.md): Releases: a gate or an audited skip, recorded provenance, and recorded targeting
- [gate-groups](gate-groups.md): A gate for every large group
- [fleet-sample](fleet-sample.md): The fleet sample: one stored summary instead of replicated memory
- [regression-guard](regression-guard.md): The guard that compared rounds' means, until 0.6.0
- [paired-guard](paired-guard.md): The regression guard on paired scores

## Privacy and security

- [differential-privacy](differential-privacy.md): Differential privacy: correlated noise, capped weights, one contribution per device, with [every run](differential-privacy-arms.tsv)
- [masked-evaluations](masked-evaluations.md): Evaluations, gates and the guard on masked sums
- [queries](queries.md): Federated queries: a job without a model, the search for words, and the privacy argument
- [queries-review](queries-review.md): A second reading of the queries' privacy argument and error bounds, and the limit of their recall
- [privacy-plans](privacy-plans.md): Planning a budget, and stating a release's guarantee
- [private-accuracy](private-accuracy.md): Where a private job's 7 points went, more noise buffers, and its time budget
- [holder-noise](holder-noise.md): The key holders add the noise and enforce the budget
- [holder-noise-review](holder-noise-review.md): A model's review of that protocol, its statement and its checks
- [private-weights](private-weights.md): The weights of a private job
- [private-step-sizes](private-step-sizes.md): Step sizes of private jobs
- [privacy-floor](privacy-floor.md): A minimum quorum that the operator token cannot lower
- [disclosure](disclosure.md): Where a private job's data may go
- [secure-aggregation](secure-aggregation.md): Secure aggregation: masks from seeds, held by two pairs
- [secure-encoding](secure-encoding.md): The encoding of secure aggregation: slices, bits and the scale
- [secure-rounds](secure-rounds.md): Secure rounds: when the servers call the key holders
- [key-holders](key-holders.md): Key holders: what they remember, and how they are called
- [secure-rules](secure-rules.md): One sum per device and model, no discarded sum, and one encoding
- [secure-aggregation-review](secure-aggregation-review.md): The review of secure aggregation: findings, and what is left
- [access-control](access-control.md): Named operators and the audit log
- [signing-keys](signing-keys.md): Signing keys: their cost and their rotation
- [release-key](release-key.md): Which release key is the cluster's
- [tls](tls.md): TLS for devices: pyOpenSSL on the socket

## Coordination and storage

- [consensus](consensus.md): Consensus: heartbeats and compare-by-value on etcd, with no leases or watches
- [interfaces](interfaces.md): Three interfaces for scale: the check-in decision, a job's assignment, and artifacts
- [etcd-membership](etcd-membership.md): Bringing back an etcd member with an empty or old disk
- [etcd-member-proofs](etcd-member-proofs.md): What an etcd member must prove
- [etcd-exit-marker](etcd-exit-marker.md): A disk proves that its state is from after etcd's exit
- [coordinator-changes](coordinator-changes.md): Adding, moving and removing coordinators
- [bounded-state](bounded-state.md): Bounded state
- [control-plane](control-plane.md): A watch, concurrent commits, and a leader per job
- [poll-channels](poll-channels.md): Cancelled requests, and one WebSocket for all polls
- [etcd-requests](etcd-requests.md): A slow etcd must not get more requests
- [many-jobs-at-once](many-jobs-at-once.md): Twenty-four jobs on one machine
- [job-records](job-records.md): A job's round, release and quality records
- [job-isolation](job-isolation.md): Isolating jobs
- [job-control](job-control.md): Operator commands, integer tensors and device metrics
- [idempotency-keys](idempotency-keys.md): Idempotency keys that identify their command
- [stored-formats](stored-formats.md): Records that can grow
- [stored-fixtures](stored-fixtures.md): Stored fixtures
- [retention](retention.md): Retention, version pages, archives and deletion
- [dependencies](dependencies.md): What depends on what
- [disk-space](disk-space.md): Full disks and etcd's space
- [coordinator-readiness](coordinator-readiness.md): When a coordinator is ready
- [control-path](control-path.md): Between two rounds: two commits, and no repeated work
- [late-replies](late-replies.md): A late reply costs neither a connection nor a leadership
- [worker-process](worker-process.md): The optimizer runs in a worker process
- [backup-and-restore](backup-and-restore.md): Backup, restore, and the loss of a majority
- [object-store](object-store.md): Backups and archives in an object store
- [restore-numbering](restore-numbering.md): A restore continues at the Unix time
- [start-up](start-up.md): Start-up after a restart of all nodes

## Server cost and placement

- [data-path](data-path.md): Data path: our own HTTP server on non-blocking sockets
- [request-cost](request-cost.md): Request cost: one timer, no cycles, collections by time
- [server-cpu](server-cpu.md): The cost of each connection, request and byte
- [opening-order](opening-order.md): An open round's devices go before the next cohorts
- [held-responses](held-responses.md): One held response instead of polling
- [selectors](selectors.md): Selectors: aggregators that work for no job
- [event-batching](event-batching.md): The device listener polls on a timer
- [process-memory](process-memory.md): Process memory: return what a round no longer needs
- [admission](admission.md): Admission: two ready queues, handshakes on threads, thinned slots
- [cpu-targets](cpu-targets.md): The CPU targets, against d4def0b and against their floors
- [upload-stalls](upload-stalls.md): The last uploads of a round stalled on idle links
- [job-aggregators](job-aggregators.md): Each job has its own aggregators
- [job-priority](job-priority.md): Priority when cores are short: wait between rounds
- [increments](increments.md): Fewer checkpoints, and uploads instead of a sum
- [upload-cost](upload-cost.md): The cost of adding an upload
- [member-cost](member-cost.md): What an invited member costs, against its floor
- [placement](placement.md): Placing work by capacity, and setting nodes aside
- [link-pings](link-pings.md): Continuous pings, and prefetches on a full link
- [overload-control](overload-control.md): An overloaded cluster slows down instead of moving work

## Operations

- [deployment](deployment.md): Deployment files, and running the runbook
- [deployment-files](deployment-files.md): Making the deployment files work together
- [proxies-and-hosts](proxies-and-hosts.md): Proxies, hosts and ordinary input
- [host-limits](host-limits.md): Renewed certificates, a local cluster's etcd, and state that grew without bound
- [monitoring](monitoring.md): Monitoring: records beside etcd, a page rendered on the coordinator
- [dashboard-page](dashboard-page.md): The dashboard's page: libraries, staleness and small screens
- [attempt-history](attempt-history.md): The history of attempts: times in etcd's records, an archive beside etcd

## Clients and the simulator

- [client-timeouts](client-timeouts.md): Client timeouts
- [device-measurements](device-measurements.md): What a device measures, and what the SDK may assume of its training function
- [device-memory](device-memory.md): A Python device's peak memory
- [adapters](adapters.md): Adapters for Keras and PEFT, and training in LiteRT
- [kotlin-client](kotlin-client.md): The Kotlin client
- [invitation-clients](invitation-clients.md): Invitations in the Kotlin and JavaScript clients, and in the history checker
- [simulator](simulator.md): Simulator
- [simulated-phones](simulated-phones.md): Simulated phones that pay for everything, and measure their links by a clock
- [simulator-cost](simulator-cost.md): The simulator's CPU time per phone
- [real-text](real-text.md): Real text: the corpus, the kernels and the controls

## Benchmarks

- [in-process-simulation](in-process-simulation.md): Training without a cluster, and against pfl
- [baseline](baseline.md): The baseline
- [benchmarks](benchmarks.md): Benchmarks: what they compare against, and what they found
- [retired-benchmarks](retired-benchmarks.md): Which benchmarks remain beside `production`
- [load-benchmarks](load-benchmarks.md): What the load benchmarks measure
- [accuracy-benchmark](accuracy-benchmark.md): The accuracy benchmark: a fair comparison, and each part's gain
- [generality-benchmark](generality-benchmark.md): The generality benchmark
- [production-path](production-path.md): The servers' cost with production traffic
- [time-breakdown](time-breakdown.md): Where a full-size round's time goes, against its limit
- [round-costs](round-costs.md): A round's waits and bytes
- [regional-rounds](regional-rounds.md): Closing on received updates
- [peer-transfers](peer-transfers.md): Cold connections in the sum
- [round-bytes](round-bytes.md): The bytes between nodes, and the sum at its floor
- [main-job](main-job.md): The main job on separate machines, and each remaining second
- [load-and-faults](load-and-faults.md): Slow machines, storms, three jobs and scaling on separate machines
- [cost-of-fixes](cost-of-fixes.md): What the fixes since 0.5.0 cost
- [large-lstm](large-lstm.md): The 8 MB LSTM on real text, on separate machines

## Checks

- [history-checker](history-checker.md): Checking the promises from a recorded history
- [promise-check](promise-check.md): The independent check of the promises
- [promise-check-0.6](promise-check-0.6.md): The independent check of the promises for release 0.6.0
- [overlap-check](overlap-check.md): Independent check of the overlapped round
- [operations-check](operations-check.md): Independent check of state, storage and upgrades
- [release-compatibility](release-compatibility.md): Independent check of 0.6.0 against earlier releases
- [held-out-check](held-out-check.md): The held-out check of default training
- [real-cluster-checks](real-cluster-checks.md): The new round on real processes: accuracy, released SDKs and the demo
- [stand-in](stand-in.md): A checked history at full size
- [library-review](library-review.md): The code against its libraries and specifications
- [remaining-limits](remaining-limits.md): Limits that may have no fix
- [runs-after-fixes](runs-after-fixes.md): The fault test and the populations on format 5
- [format-6-runs](format-6-runs.md): Generated cases and the fault test on format 6
- [format-7-runs](format-7-runs.md): Testers, runs and unverified leads on format 7
- [faults-found](faults-found.md): Faults that the checks found
- [ambiguous-input](ambiguous-input.md): Input that was silently misread

## Code and tests

- [package-layout](package-layout.md): The package layout, and a light client
- [shared-harness](shared-harness.md): One harness for tests, benchmarks and experiments
- [tasks-and-sums](tasks-and-sums.md): A round selects its task and its sum protocol once
- [test-disk-use](test-disk-use.md): Disk space of the test suite
- [test-threads](test-threads.md): Threads and workers of the test suite

## Open bugs

- [batch-statistics-lag-behind-weights](bugs/batch-statistics-lag-behind-weights.md): Batch normalization's statistics lag behind the amplified weights
- [class-of-few-rounds-is-lost](bugs/class-of-few-rounds-is-lost.md): The default optimizer loses a class that most rounds lack
- [crafted-secure-round](bugs/crafted-secure-round.md): Servers that craft a secure round can isolate a device
- [deep-model-misses-accuracy-limit](bugs/deep-model-misses-accuracy-limit.md): A deep model is still over 3 points behind after 180 rounds
- [fault-test-stalls-on-busy-cores](bugs/fault-test-stalls-on-busy-cores.md): The fault test's seed 9415 publishes nothing for too long on busy cores
- [fine-tuned-transformer-lost-accuracy](bugs/fine-tuned-transformer-lost-accuracy.md): The rule for biased deltas slows a transformer that is fine-tuned with SGD
- [flipped-updates-are-accepted](bugs/flipped-updates-are-accepted.md): Updates with a flipped sign are accepted
- [installed-apps-overstate-changes-below-range](bugs/installed-apps-overstate-changes-below-range.md): Apps of 0.6.0 can mislead a secure guard if a locale has values on both sides of the minimum
- [int8-copy-biases-converged-model](bugs/int8-copy-biases-converged-model.md): The int8 copy biases a converged regression
- [keras-branches-that-differ-in-code-swap](bugs/keras-branches-that-differ-in-code-swap.md): Keras branches that differ only in Python code swap if an app reorders them
- [listed-device-trains-before-its-refusal](bugs/listed-device-trains-before-its-refusal.md): A device of an earlier sum is invited and trains before it is refused
- [local-adam-bias-is-amplified](bugs/local-adam-bias-is-amplified.md): Devices that train with Adam reach less accuracy
- [lost-sum-blocks-private-fleet](bugs/lost-sum-blocks-private-fleet.md): A lost sum blocks a secure private job whose fleet is within one cohort of its minimum
- [moving-variance-omits-differences-between-devices](bugs/moving-variance-omits-differences-between-devices.md): A moving variance omits the differences between devices
- [outdated-suspicion-blocks-restart](bugs/outdated-suspicion-blocks-restart.md): An outdated copy of a suspicion keeps two healthy coordinators from a quorum
- [overlapping-speeds-hide-dropout](bugs/overlapping-speeds-hide-dropout.md): Dropout that locale and speed predict together is corrected only in part
- [portfolio-collapses-under-overload](bugs/portfolio-collapses-under-overload.md): The whole portfolio slows down too much after a region's loss
- [private-job-at-full-rate-stays-below-its-best-accuracy](bugs/private-job-at-full-rate-stays-below-its-best-accuracy.md): After a rollback, a converged private job with `fine_tune = false` stays below its best accuracy until its rate decays
- [random-model-without-correct-guess-starts-slowly](bugs/random-model-without-correct-guess-starts-slowly.md): A random model whose first round has no correct guess starts about ten rounds late
- [recovered-holder-is-omitted-from-retries](bugs/recovered-holder-is-omitted-from-retries.md): After a key holder's disk is replaced, retries of that version tolerate no further restart
- [saturated-key-holders-repeat-uploads](bugs/saturated-key-holders-repeat-uploads.md): A burst beyond the key holders' rate makes devices upload their reports again
- [scattered-unused-values-are-amplified](bugs/scattered-unused-values-are-amplified.md): The default optimizer amplifies the penalty of unused values that no fit recognizes
- [secure-metrics-cap-example-counts](bugs/secure-metrics-cap-example-counts.md): A secure job's metric means count at most `max_example_count` examples per device
- [secure-noise-filter-freezes-small-deltas](bugs/secure-noise-filter-freezes-small-deltas.md): A secure job cannot tell very small deltas from unchanged values
- [silent-dropouts-cost-a-deadline](bugs/silent-dropouts-cost-a-deadline.md): A round that silent dropouts leave below its quorum waits for its whole deadline
- [tiny-minority-of-trained-model-is-rejected](bugs/tiny-minority-of-trained-model-is-rejected.md): An honest minority that exceeds the first round's norm limit is rejected
- [two-full-disks-stop-reads](bugs/two-full-disks-stop-reads.md): Reads stop while another program has filled the disks of two coordinators of three
- [two-generated-cases-lost-accuracy](bugs/two-generated-cases-lost-accuracy.md): Two generated cases end just over 0.5 points below d4def0b
- [uploaded-model-has-no-lineage](bugs/uploaded-model-has-no-lineage.md): A private job releases a non-private model that was exported and uploaded

## Limits

- [fleet-near-quorum-cannot-retrain-model](bugs/fleet-near-quorum-cannot-retrain-model.md): A fleet barely above its quorum cannot train a model again after one device has changed
- [private-gate-refuses-full-cohort](bugs/private-gate-refuses-full-cohort.md): A private default gate refuses a much better model with a full cohort
- [removed-enrollment-key-is-overruled](bugs/removed-enrollment-key-is-overruled.md): A holder's removal of an enrollment key is overruled if it has no record of the key
- [sampled-rows-exceed-clip-norm](bugs/sampled-rows-exceed-clip-norm.md): Sampled rows can add five times the clip norm
- [secure-sums-have-no-subgroups](bugs/secure-sums-have-no-subgroups.md): A secure round without history cannot correct for its own outliers or dropout
- [sleeping-devices-delay-rounds](bugs/sleeping-devices-delay-rounds.md): Rounds are slow for minutes after the fleet shrinks at once, or an overload ends
- [storm-delays-invited-devices](bugs/storm-delays-invited-devices.md): A storm of check-ins delays invited devices that share its addresses

## Fixed bugs

- [abandoned-round-omits-receipts](bugs/abandoned-round-omits-receipts.md): An abandoned round showed fewer updates than devices had receipts for
- [aborts-count-as-declines](bugs/aborts-count-as-declines.md): Ordinary aborts made a secure job repeat its base
- [absent-model-hides-flagged-copy](bugs/absent-model-hides-flagged-copy.md): A copy of a flagged model is not recognized if a file for the comparison is gone
- [accumulation-multiplies-proximal-term](bugs/accumulation-multiplies-proximal-term.md): Gradient accumulation multiplied the proximal term
- [adapter-initialization-changes-base](bugs/adapter-initialization-changes-base.md): A LoRA-GA adapter loaded onto another base model
- [adapter-loads-as-another-model](bugs/adapter-loads-as-another-model.md): `load_adapter` returned another model than was saved
- [adapter-stores-packed-base](bugs/adapter-stores-packed-base.md): An adapter contained the packed weights of a Quanto base
- [adapters-refuse-control-variates](bugs/adapters-refuse-control-variates.md): The adapters refused a version with control variates
- [adaptive-clipping-erases-rare-class](bugs/adaptive-clipping-erases-rare-class.md): Default clipping erased a class that few devices hold
- [aggregator-grows-with-every-version](bugs/aggregator-grows-with-every-version.md): An aggregator's memory grew with every version
- [aggregator-without-inodes-abandons-rounds](bugs/aggregator-without-inodes-abandons-rounds.md): An aggregator without free inodes stayed ready, and every round was abandoned
- [app-version-crossing-group-size-loses-history](bugs/app-version-crossing-group-size-loses-history.md): An app version that falls from 20 or more reports to under 10 has no reference
- [apply-prunes-its-own-source](bugs/apply-prunes-its-own-source.md): `rookfl apply` deleted the version from which the same file created a job
- [apply-stops-halfway-at-query](bugs/apply-stops-halfway-at-query.md): `rookfl apply` stopped halfway at a query that inherited `initial_model`
- [archive-into-data-directory-loses-manifests](bugs/archive-into-data-directory-loses-manifests.md): An archive in a coordinator's data directory lost every copy
- [artifacts-are-not-fenced](bugs/artifacts-are-not-fenced.md): A release is confirmed although the holders of its artifacts have lost their disks
- [assigned-gradient-repeats-proximal-term](bugs/assigned-gradient-repeats-proximal-term.md): A gradient that the app computes from `.grad` and assigns got the proximal term again
- [async-client-hangs-on-stop-iteration](bugs/async-client-hangs-on-stop-iteration.md): The asynchronous clients hung if `train` raised `StopIteration`
- [audit-archive-trusts-damaged-copy](bugs/audit-archive-trusts-damaged-copy.md): `audit archive` deleted entries whose saved copy was damaged
- [audit-damage-is-not-repaired](bugs/audit-damage-is-not-repaired.md): A damaged audit file was not noticed, or ended the backups of the audit log
- [audit-names-wrong-deleted-job](bugs/audit-names-wrong-deleted-job.md): The audit log recorded the deletion of a job that still existed
- [averaged-tensor-precision](bugs/averaged-tensor-precision.md): Averaged tensors did not get the weighted mean delta
- [averaged-tensors-hide-noise](bugs/averaged-tensors-hide-noise.md): Large averaged tensors hid noise from the density test
- [backup-aborts-concurrent-archive](bugs/backup-aborts-concurrent-archive.md): A backup made a concurrent archive fail
- [backup-ignores-absent-archive](bugs/backup-ignores-absent-archive.md): `backup create` and `restore` exited with 0 after an archived manifest had disappeared
- [backup-ignores-damaged-archive](bugs/backup-ignores-damaged-archive.md): `backup create` and `restore` exited with 0 beside a damaged archived manifest
- [backup-misses-released-version](bugs/backup-misses-released-version.md): A backup could hold a release without its model
- [backup-of-restored-job-erases-later-release](bugs/backup-of-restored-job-erases-later-release.md): The backup of a restored job erased a later release
- [backup-of-running-job-saves-version-0](bugs/backup-of-running-job-saves-version-0.md): A slow backup of a running job saved only version 0
- [backup-omits-artifact-silently](bugs/backup-omits-artifact-silently.md): A withdrawal during a backup left a release without its artifact
- [backup-saves-stop-of-unreported-restore](bugs/backup-saves-stop-of-unreported-restore.md): A periodic backup during a second restore leaves the job stopped if no device has reported a later version
- [base-repeats-despite-other-devices](bugs/base-repeats-despite-other-devices.md): A secure job repeated its base although its fleet had enough other devices
- [blobs-use-disk-reserve](bugs/blobs-use-disk-reserve.md): Concurrent blob writes used the disk reserve
- [blocked-job-loses-its-guards](bugs/blocked-job-loses-its-guards.md): A job with an unreadable record lost its flags, its served model and its arm
- [blocked-job-prevents-complete-withdrawal](bugs/blocked-job-prevents-complete-withdrawal.md): An unrelated blocked job prevented the withdrawal of a complete release
- [blocked-job-prevents-withdrawal](bugs/blocked-job-prevents-withdrawal.md): An unrelated blocked job prevented the withdrawal of a staged release
- [bucket-backup-misses-damage](bugs/bucket-backup-misses-damage.md): A periodic backup to a bucket did not notice a damaged model
- [bucket-failures-reach-devices](bugs/bucket-failures-reach-devices.md): Some failures of the bucket did not lead to the aggregators
- [budget-assumes-that-exact-tensors-are-sampled](bugs/budget-assumes-that-exact-tensors-are-sampled.md): The time budget assumed that float32 tensors are sampled too
- [busy-job-keeps-old-format](bugs/busy-job-keeps-old-format.md): A busy job never moved to the new format
- [busy-leader-is-deposed](bugs/busy-leader-is-deposed.md): A busy leader was deposed, and then each successor
- [ca-file-with-byte-order-mark](bugs/ca-file-with-byte-order-mark.md): A byte order mark in `ca.pem` crashed a local cluster's readiness check
- [cancelled-close-empties-increment](bugs/cancelled-close-empties-increment.md): A cancelled close request left uploads out of an increment
- [cancelled-training-overlaps-next-call](bugs/cancelled-training-overlaps-next-call.md): A cancelled training function changed the next call's update
- [census-copies-are-outdated](bugs/census-copies-are-outdated.md): The other aggregators' copies of the census are outdated
- [census-keeps-decoded-check-ins](bugs/census-keeps-decoded-check-ins.md): Ignored attributes inflate the census's memory and replication
- [census-loses-offline-devices](bugs/census-loses-offline-devices.md): A gate overlooks offline devices after all aggregators stop at once
- [changed-clip-norm-isolates-device](bugs/changed-clip-norm-isolates-device.md): A rollback with a lower clip norm revealed the device that it clipped
- [changed-data-isolates-device-in-equal-list](bugs/changed-data-isolates-device-in-equal-list.md): A repeated list reveals the one device whose data has changed
- [changed-device-blocks-repeated-base](bugs/changed-device-blocks-repeated-base.md): One changed device blocked a secure job's repeated base
- [changed-metric-range-isolates-device](bugs/changed-metric-range-isolates-device.md): Key holders accepted an equal list with another metric range
- [checker-ignores-stopped-cluster-clock](bugs/checker-ignores-stopped-cluster-clock.md): The fault test held a round that survived a full restart to its first deadline
- [checkpoint-times-out-on-full-link](bugs/checkpoint-times-out-on-full-link.md): A checkpoint timed out on a full link, although it kept moving
- [checks-hide-failures](bugs/checks-hide-failures.md): Checks that passed although their promise was broken
- [clamped-baseline-hides-harm](bugs/clamped-baseline-hides-harm.md): A baseline beyond the range's better end counted as that end
- [client-crashes-on-numpy-dtypes](bugs/client-crashes-on-numpy-dtypes.md): A float64 Flower client and a profile with NumPy numbers crashed
- [client-hangs-on-broken-chunked-reply](bugs/client-hangs-on-broken-chunked-reply.md): A chunked reply with broken framing hung the Python SDK
- [client-reports-wrong-outcome](bugs/client-reports-wrong-outcome.md): Clients reported the outcome of another request
- [clip-norm-retry-isolates-changed-device](bugs/clip-norm-retry-isolates-changed-device.md): The retry with the earlier clip norm revealed a device whose data had changed
- [clock-correction-stops-device](bugs/clock-correction-stops-device.md): A clock correction during a call stopped a device for that long
- [close-without-weight-quorum-cannot-reopen](bugs/close-without-weight-quorum-cannot-reopen.md): A round that closed without its weight quorum could not reopen
- [coarse-copies-break-projected-weights](bugs/coarse-copies-break-projected-weights.md): Coarse copies harmed models whose devices prune or normalize their weights
- [cold-cdn-ignores-ranges](bugs/cold-cdn-ignores-ranges.md): On a cold cache, the shipped CDN answered range requests with the whole file
- [cold-kernels-exceed-readiness-timeout](bugs/cold-kernels-exceed-readiness-timeout.md): A test's cluster is not ready in time in a new checkout
- [commands-between-cyclic-restores](bugs/commands-between-cyclic-restores.md): Commands between the restores of jobs that release each other left a release without its model
- [compiling-coordinator-leads](bugs/compiling-coordinator-leads.md): A coordinator that still had to compile could take the leadership
- [concurrent-restores-mix-evaluations](bugs/concurrent-restores-mix-evaluations.md): A restore could adopt the evaluations of a concurrent one
- [concurrent-role-updates](bugs/concurrent-role-updates.md): Two concurrent role updates froze every tensor
- [constants-inflate-the-step](bugs/constants-inflate-the-step.md): Large constants in a trained matrix inflated its steps
- [continued-arm-release-returns](bugs/continued-arm-release-returns.md): A replaced arm's model returns once the arm trains on
- [control-variates-hide-flag](bugs/control-variates-hide-flag.md): Control variates hide that a model is a copy of a flagged one
- [controls-dominate-the-norm](bugs/controls-dominate-the-norm.md): Controls and statistics inflated the first step, and got honest devices rejected
- [controls-hide-repeated-model](bugs/controls-hide-repeated-model.md): Control variates hid from the key holders that two jobs trained one model
- [copied-disk-duplicates-etcd-member](bugs/copied-disk-duplicates-etcd-member.md): A coordinator on a copy of another's disk never rejoined
- [corrupt-etcd-page-never-recovers](bugs/corrupt-etcd-page-never-recovers.md): With etcd 3.5, a member with a damaged page crashed at every start
- [counted-scores-reported-as-abandoned](bugs/counted-scores-reported-as-abandoned.md): Counted scores got `round_abandoned`, and an archived round got no answer
- [cyclic-restore-serves-lost-model](bugs/cyclic-restore-serves-lost-model.md): With mutual releases, a restore kept a release whose model could not be restored
- [damaged-count-leaves-key-holder-ready](bugs/damaged-count-leaves-key-holder-ready.md): A key holder with a damaged count reported readiness, but could take part in no round
- [damaged-counter-stops-healthy-member](bugs/damaged-counter-stops-healthy-member.md): Damage on one coordinator's disk stopped a healthy coordinator, and with it the cluster
- [damaged-list-page-leaves-key-holder-ready](bugs/damaged-list-page-leaves-key-holder-ready.md): A key holder with a damaged page of `lists` reported readiness, but endorsed nothing
- [damaged-log-fails-salvage](bugs/damaged-log-fails-salvage.md): One flipped bit in etcd's log made `backup salvage` save nothing
- [damaged-member-skips-writes](bugs/damaged-member-skips-writes.md): An etcd member with a flipped bit served old state until it was outvoted
- [damaged-member-state-never-recovers](bugs/damaged-member-state-never-recovers.md): After one flipped bit in `etcd/state.json`, a coordinator never recovered by itself
- [damaged-node-record-without-checksum-is-read](bugs/damaged-node-record-without-checksum-is-read.md): With two coordinators, a damaged node record without a checksum is read
- [damaged-object-stops-backup-and-restore](bugs/damaged-object-stops-backup-and-restore.md): One damaged object stopped every backup and the restore
- [damaged-old-state-stops-two-coordinators](bugs/damaged-old-state-stops-two-coordinators.md): One harmless flipped bit in the `state.json` of 0.5.0 stopped a cluster of two at its upgrade
- [damaged-page-fails-salvage](bugs/damaged-page-fails-salvage.md): One damaged page of version records cost a backup or salvage the whole job
- [damaged-process-file-hides-node](bugs/damaged-process-file-hides-node.md): `cluster down` misses a node whose `process.json` is damaged
- [damaged-progress-hides-missing-versions](bugs/damaged-progress-hides-missing-versions.md): After one flipped bit in a job's `progress` file, a coordinator was ready without the versions that it had missed
- [damaged-record-without-checksum-is-read](bugs/damaged-record-without-checksum-is-read.md): With two coordinators, a job's damaged record without a checksum was read
- [damaged-schema-leaves-key-holder-ready](bugs/damaged-schema-leaves-key-holder-ready.md): A key holder with a damaged SQLite schema showed as ready
- [damaged-stored-update-is-published](bugs/damaged-stored-update-is-published.md): A damaged stored update was uploaded and published
- [damaged-sum-makes-backup-unrestorable](bugs/damaged-sum-makes-backup-unrestorable.md): One damaged sum made a whole backup unrestorable
- [dashboard-cuts-off-restored-version](bugs/dashboard-cuts-off-restored-version.md): The dashboard cuts off a restored job's version
- [dashboard-loses-reader-position](bugs/dashboard-loses-reader-position.md): The dashboard loses the reader's position, selection and focus
- [dashboard-misleading-states](bugs/dashboard-misleading-states.md): The dashboard misstates five things
- [dashboard-overview-mislabels-values](bugs/dashboard-overview-mislabels-values.md): The overview shows one version's accuracy beside another's number, and a staged release like a full one
- [dashboard-shows-one-figure-as-another](bugs/dashboard-shows-one-figure-as-another.md): The dashboard shows one figure as another
- [dashboard-shows-private-strata](bugs/dashboard-shows-private-strata.md): The dashboard showed a private job's strata to viewers
- [decay-fit-error-is-amplified](bugs/decay-fit-error-is-amplified.md): The error of the weight decay's fit was amplified in unused rows
- [decay-of-narrow-tables](bugs/decay-of-narrow-tables.md): The default optimizer amplified the devices' weight decay where it could not recognize it
- [delayed-etcd-leader-abandons-round](bugs/delayed-etcd-leader-abandons-round.md): A delay on the link of etcd's leader stopped the cluster and abandoned the open round
- [delayed-replica-delays-receipts](bugs/delayed-replica-delays-receipts.md): A large model's receipts took longer than the protocol states
- [delayed-upload-counts-after-refusal](bugs/delayed-upload-counts-after-refusal.md): A delayed upload counted after a 409 or 422 for another request with its update ID
- [deleted-jobs-accumulate-command-keys](bugs/deleted-jobs-accumulate-command-keys.md): The idempotency keys of deleted jobs accumulated without a limit
- [deletion-drops-webhook-events](bugs/deletion-drops-webhook-events.md): `job delete` discarded undelivered webhook events
- [departure-ends-reopened-round](bugs/departure-ends-reopened-round.md): After a departure, a reopened round ended before its devices repeated their uploads
- [descriptor-limit-excludes-devices](bugs/descriptor-limit-excludes-devices.md): At the descriptor limit, held check-ins and spilled uploads excluded invited devices
- [device-client-hangs-after-concurrent-call](bugs/device-client-hangs-after-concurrent-call.md): A second call hung a blocking client
- [device-trains-job-no-longer-named](bugs/device-trains-job-no-longer-named.md): A resumed round ignored that the app no longer names its job
- [difference-has-outdated-base](bugs/difference-has-outdated-base.md): A difference's URL got status 404 after a change of `frozen_tensors`
- [discarded-upload-outlasts-round](bugs/discarded-upload-outlasts-round.md): An upload that lacked its nonce could outlast its round
- [disk-of-earlier-cluster-stops-cluster](bugs/disk-of-earlier-cluster-stops-cluster.md): One disk from before a restore stopped both healthy members for good
- [distant-coordinator-never-gets-job](bugs/distant-coordinator-never-gets-job.md): A job stayed blocked if only a distant coordinator reached its aggregators
- [distant-key-holder-is-omitted](bugs/distant-key-holder-is-omitted.md): A key holder with a long round trip joined no round, so another holder's crash lost the round
- [dither-corrupts-large-counter](bugs/dither-corrupts-large-counter.md): A secure job added noise to a large counter
- [documents-contradict-each-other](bugs/documents-contradict-each-other.md): The documents contradicted each other
- [earlier-backup-serves-withdrawn-remaining-release](bugs/earlier-backup-serves-withdrawn-remaining-release.md): A backup of 0.6.0 brought back a remaining release that was withdrawn after the upgrade
- [early-check-names-damaged-version](bugs/early-check-names-damaged-version.md): A check that ends early lets a damaged version become the last good one
- [early-evaluation-is-not-charged](bugs/early-evaluation-is-not-charged.md): A private job stated epsilon 0 after a noised evaluation
- [early-false-scores-form-a-group](bugs/early-false-scores-form-a-group.md): Ten false scores that arrived first could pause a healthy job
- [early-restore-stops-private-job](bugs/early-restore-stops-private-job.md): A restore before the aggregators' start stopped a private job for good
- [emptied-disk-is-ready-without-versions](bugs/emptied-disk-is-ready-without-versions.md): A coordinator that lost its disk while running became ready without its versions
- [empty-answers-shrink-histogram](bugs/empty-answers-shrink-histogram.md): Devices without values shrank every bin of a histogram
- [enrollment-key-removal-abandons-round](bugs/enrollment-key-removal-abandons-round.md): Removing an enrollment key from one holder at a time abandoned a round
- [entry-arm-skews-evaluation](bugs/entry-arm-skews-evaluation.md): An evaluation has a wrong mean if its entry job trains only an arm
- [entry-deletion-ends-served-releases](bugs/entry-deletion-ends-served-releases.md): Deleting an entry job ends the releases of its stopped routes
- [etcd-leadership-moves-to-failed-leader](bugs/etcd-leadership-moves-to-failed-leader.md): etcd's new leader tried to hand over to the coordinator that had just failed
- [etcd-leadership-returns-to-paused-machine](bugs/etcd-leadership-returns-to-paused-machine.md): etcd's leadership returned at once to a machine that had just lost it
- [etcd-outage-costs-shards](bugs/etcd-outage-costs-shards.md): A healthy aggregator gave up its shards after a short outage of etcd
- [etcd-stall-withdraws-stored-releases](bugs/etcd-stall-withdraws-stored-releases.md): After the upgrade, an etcd stall during a withdrawal deletes the previous release's model
- [evaluated-copy-is-not-replicated](bugs/evaluated-copy-is-not-replicated.md): A new disk never fetched the 8-bit copy of a pending evaluation
- [evaluation-evicts-routed-round](bugs/evaluation-evicts-routed-round.md): A device repeated an evaluation and a routed round in a loop
- [evaluation-fails-while-quorum-sleeps](bugs/evaluation-fails-while-quorum-sleeps.md): An evaluation fails for lack of a quorum that is known to be asleep
- [evaluation-omits-devices-of-earlier-schedule](bugs/evaluation-omits-devices-of-earlier-schedule.md): An evaluation omits devices that still follow an earlier schedule
- [evaluation-scores-quantized-copy](bugs/evaluation-scores-quantized-copy.md): An evaluation scores a quantized copy
- [evaluation-takes-other-cohort](bugs/evaluation-takes-other-cohort.md): An evaluation took a cohort that was gathered for something else
- [evaluations-displace-last-training-round](bugs/evaluations-displace-last-training-round.md): Evaluations displaced the last training round
- [even-split-of-four-members-stops-cluster](bugs/even-split-of-four-members-stops-cluster.md): Two equally damaged etcd members of four stopped all jobs
- [example-count-limit](bugs/example-count-limit.md): A high `max_example_count` rounded small deltas to zero
- [expire-all-deletes-archive-of-other-job](bugs/expire-all-deletes-archive-of-other-job.md): `backup expire --all` deleted the archive of a later job with the same ID
- [expire-all-deletes-archive-of-restored-job](bugs/expire-all-deletes-archive-of-restored-job.md): `backup expire --all` deleted the archive of a restored job
- [expire-all-deletes-released-model](bugs/expire-all-deletes-released-model.md): `backup expire --all` deleted the model that another saved job had released
- [expire-deletes-artifact-omitted-by-restore](bugs/expire-deletes-artifact-omitted-by-restore.md): What a restore from a damaged copy omitted was then deleted from the intact backup
- [expire-deletes-model-omitted-by-restore](bugs/expire-deletes-model-omitted-by-restore.md): `backup expire` deleted an intact model that a restore had omitted
- [expire-keeps-noise-keys-of-deleted-job](bugs/expire-keeps-noise-keys-of-deleted-job.md): `backup expire` kept a deleted private job's sums and noise keys
- [export-with-controls-loses-lineage](bugs/export-with-controls-loses-lineage.md): The export of a job with control variates had no lineage
- [extension-with-controls-loses-flag](bugs/extension-with-controls-loses-flag.md): The exported model of a flagged extension with control variates needs no gate
- [external-etcd-damage-is-not-reported](bugs/external-etcd-damage-is-not-reported.md): Nothing reported a damaged member of an external etcd
- [extra-state-is-not-loaded](bugs/extra-state-is-not-loaded.md): `load_module` did not load a module's extra state
- [failed-add-ca-erases-old-authority](bugs/failed-add-ca-erases-old-authority.md): A failed `certificate add-ca` emptied `ca.pem`
- [failed-command-leaves-shards-fenced](bugs/failed-command-leaves-shards-fenced.md): A command that failed after fencing a round's shards left it unable to commit
- [failed-disk-blocks-artifact-releases](bugs/failed-disk-blocks-artifact-releases.md): One coordinator's failed disk blocked every release that has a file
- [failed-request-keeps-its-blobs](bugs/failed-request-keeps-its-blobs.md): A failed request kept its version in memory for up to a minute
- [failing-job-shows-running](bugs/failing-job-shows-running.md): `job status` showed no reason while a job's rounds were abandoned again and again
- [fast-rounds-delay-rollback](bugs/fast-rounds-delay-rollback.md): `job rollback` retried for long if rounds took under a second
- [fault-test-checks-were-weakened](bugs/fault-test-checks-were-weakened.md): Checks of the fault test had become weaker than in 0.5.0
- [fetch-changes-output-permissions](bugs/fetch-changes-output-permissions.md): A fetch changed the owner and mode of an existing file
- [fetch-truncates-output-file](bugs/fetch-truncates-output-file.md): A failed `job fetch` or `backup fetch` destroyed the existing output file
- [few-heavy-writers-count-too-little](bugs/few-heavy-writers-count-too-little.md): Few heavy writers with most of the text count too little
- [few-heavy-writers-miss-one-version](bugs/few-heavy-writers-miss-one-version.md): With few heavy writers, a single version can be over 3 points behind
- [first-progress-file-hides-lost-blobs](bugs/first-progress-file-hides-lost-blobs.md): A job's first progress file could cover blobs that were lost
- [flagged-model-is-released-without-gate](bugs/flagged-model-is-released-without-gate.md): A flagged model is released without a gate
- [flagged-release-blocks-job-deletion](bugs/flagged-release-blocks-job-deletion.md): A flagged earlier release prevents the deletion of its model's job
- [fleet-sample-misjudges-its-coverage](bugs/fleet-sample-misjudges-its-coverage.md): The fleet sample misses a short run of an aggregator, and names too short a wait
- [flipped-bit-deletes-model](bugs/flipped-bit-deletes-model.md): One flipped bit on one disk made every coordinator delete a published model
- [flower-fit-receives-evaluated-arrays](bugs/flower-fit-receives-evaluated-arrays.md): A Flower client's `fit` received the arrays that its `evaluate` had changed
- [format-6-copy-lacks-layer-record](bugs/format-6-copy-lacks-layer-record.md): A job that 0.6.0 created from a new Keras file trained swapped layers
- [four-members-lose-job-while-one-is-down](bugs/four-members-lose-job-while-one-is-down.md): With two equally damaged etcd members of four, one crash hid a job
- [frozen-copy-makes-tied-weight-drift](bugs/frozen-copy-makes-tied-weight-drift.md): A tied embedding drifted if only its output layer was frozen
- [frozen-disk-stalls-all-jobs](bugs/frozen-disk-stalls-all-jobs.md): A hung disk on the leader stopped all publishing
- [full-disk-stops-witness-counter](bugs/full-disk-stops-witness-counter.md): A member kept voting while its counter could not be stored
- [gate-counts-devices-of-other-release](bugs/gate-counts-devices-of-other-release.md): An entry job's gate counted phones that never got its release
- [gate-exempts-undersampled-group-from-metric](bugs/gate-exempts-undersampled-group-from-metric.md): A gate exempts a large, undersampled group from a metric
- [gate-fails-after-privacy-audit-period](bugs/gate-fails-after-privacy-audit-period.md): A finished private job's gate failed after `privacy_audit_seconds`
- [gate-ignores-staged-release](bugs/gate-ignores-staged-release.md): A gate ignores the staged release that it replaces
- [gate-loses-candidate-to-retention](bugs/gate-loses-candidate-to-retention.md): Retention deleted a gate's candidate before its release
- [gate-omits-more-specific-locale](bugs/gate-omits-more-specific-locale.md): A routed job's gate omitted phones that got its release
- [gate-omits-part-of-fleet](bugs/gate-omits-part-of-fleet.md): A gate passes although no evaluation can invite a part of the fleet
- [gate-passes-without-evidence](bugs/gate-passes-without-evidence.md): A gate passes a group for which it has no evidence
- [gate-refuses-mixed-routes](bugs/gate-refuses-mixed-routes.md): A gate refuses a better model because it samples routes at different rates
- [gate-refuses-share-above-group](bugs/gate-refuses-share-above-group.md): `--min-locale-share` above a group's share still tested that group
- [gate-refuses-undersampled-entry-job](bugs/gate-refuses-undersampled-entry-job.md): A gate refuses because an entry job's small arm undersamples its own devices
- [gate-reuses-comparison-of-other-devices](bugs/gate-reuses-comparison-of-other-devices.md): A gate reused a comparison from before a change of its recipients
- [gate-skips-group-outside-metric-range](bugs/gate-skips-group-outside-metric-range.md): A gate passes a large group that has no valid value
- [gate-skips-half-upgraded-group](bugs/gate-skips-half-upgraded-group.md): A gate exempts a large group from a metric once older apps outnumber its newer ones
- [gate-skips-hidden-group](bugs/gate-skips-hidden-group.md): A gate does not test a large group whose mean is hidden
- [gateway-404-deletes-archive](bugs/gateway-404-deletes-archive.md): One 404 from a gateway made `backup expire --all` delete an archived manifest
- [gateway-404-restores-older-version](bugs/gateway-404-restores-older-version.md): One 404 from a gateway made a restore omit the last version
- [generality-hides-misses](bugs/generality-hides-misses.md): The generality benchmark exited with 0 on a miss, and left some misses out
- [generate-crashes-after-failed-run](bugs/generate-crashes-after-failed-run.md): After a failed run, `deployment generate` crashed on every repetition
- [generation-drops-job-budgets](bugs/generation-drops-job-budgets.md): Generating a deployment again removed a key holder's `job_budgets`
- [guard-misses-group-without-comparison](bugs/guard-misses-group-without-comparison.md): The guard misses harm to a spread group that is alone in its small locales
- [guard-misses-groups](bugs/guard-misses-groups.md): The guard misses harm to a large group, or names a damaged version
- [guard-misses-small-app-versions](bugs/guard-misses-small-app-versions.md): The guard misses harm to app versions with few reports per locale
- [guard-misses-small-noisy-group](bugs/guard-misses-small-noisy-group.md): The guard misses a fivefold loss of a group with few, widely spread reports
- [guard-misses-spread-attribute](bugs/guard-misses-spread-attribute.md): The guard misses an attribute value that is spread over locales
- [guard-misses-undeclared-minority](bugs/guard-misses-undeclared-minority.md): The guard misses harm to under a quarter of the devices that form no declared group
- [guard-pauses-on-improvement](bugs/guard-pauses-on-improvement.md): The guard paused a job whose loss improved beyond the metric's range
- [guard-pools-large-locale](bugs/guard-pools-large-locale.md): The guard does not test a large locale, and tests groups at another limit
- [guard-skips-app-version-below-group-size](bugs/guard-skips-app-version-below-group-size.md): The guard did not test an app version with under 10 reports
- [guard-takes-noise-for-regression](bugs/guard-takes-noise-for-regression.md): The guard took the key holders' noise for a regression
- [half-closed-tls-upload-hangs](bugs/half-closed-tls-upload-hangs.md): An upload hung after the server had half-closed its TLS connection
- [heavy-outliers-lengthen-secure-step](bugs/heavy-outliers-lengthen-secure-step.md): A few faulty devices with more examples lengthened a normalized secure step by a third
- [held-response-hides-invitation](bugs/held-response-hides-invitation.md): A device that was stopped after a prefetch gets no invitation to its next round
- [holder-counts-depend-on-wall-clock](bugs/holder-counts-depend-on-wall-clock.md): A key holder's safety after a disk loss depended on its wall clock
- [holder-restarts-hide-combination](bugs/holder-restarts-hide-combination.md): Key holders that were down in turn released four sums that isolated a device
- [holder-without-ledgers-shows-as-ready](bugs/holder-without-ledgers-shows-as-ready.md): A key holder showed as ready while it refused every private round
- [holders-forget-sum-after-10000](bugs/holders-forget-sum-after-10000.md): Key holders forgot a sum after 10,000 others, and not the stated 20,000
- [host-and-port-become-local-directory](bugs/host-and-port-become-local-directory.md): `user@nas01:22/srv/backup` and an unexpanded `~/backup` became local directories
- [impaired-coordinator-wins-election](bugs/impaired-coordinator-wins-election.md): An impaired coordinator won an election, and then handed all its jobs to one successor
- [imprecise-secure-version-is-unmarked](bugs/imprecise-secure-version-is-unmarked.md): A secure version with a large rounding error has no mark
- [incomplete-census-is-trusted](bugs/incomplete-census-is-trusted.md): A gate overlooks offline devices after a restore, or after two kinds of fault at once
- [inconclusive-check-clears-rise](bugs/inconclusive-check-clears-rise.md): A check whose few scores showed harm ended with neither a pause nor an alert
- [installed-apps-limit-secure-statistics](bugs/installed-apps-limit-secure-statistics.md): A secure round with an app of release 0.5.0 has a coarse step length and biased metrics
- [installed-keras-app-refuses-new-job](bugs/installed-keras-app-refuses-new-job.md): Installed apps refused the files of the new Keras and PyTorch adapters
- [interrupted-backup-keeps-sums](bugs/interrupted-backup-keeps-sums.md): The sums of an interrupted backup never expired
- [interrupted-group-passes-gate](bugs/interrupted-group-passes-gate.md): Interrupted phones counted as scored in the test of a group's completion
- [interruption-rates-overflow-the-plan](bugs/interruption-rates-overflow-the-plan.md): With interruption rates, a large cohort's plan exceeds an etcd request
- [interruptions-hide-harm](bugs/interruptions-hide-harm.md): Interrupted phones cancelled a candidate's failures
- [invalid-aws-variable-panics](bugs/invalid-aws-variable-panics.md): A mistyped AWS variable was a Rust panic
- [isolated-aggregator-refuses-valid-ticket](bugs/isolated-aggregator-refuses-valid-ticket.md): An aggregator without etcd refused a valid ticket and a valid download
- [isolated-member-keeps-nospace-alarm](bugs/isolated-member-keeps-nospace-alarm.md): One isolated etcd member kept the NOSPACE alarm for the whole cluster
- [isolated-node-keeps-work](bugs/isolated-node-keeps-work.md): A node kept work for which it lacked devices or key holders
- [javascript-follows-redirect](bugs/javascript-follows-redirect.md): The JavaScript client follows an HTTP redirect with its ticket
- [javascript-processes-overwrite-history](bugs/javascript-processes-overwrite-history.md): Two JavaScript processes overwrote each other's report history
- [javascript-retries-silent-node](bugs/javascript-retries-silent-node.md): The JavaScript client fails over to the aggregator that has just timed out
- [javascript-sends-token-without-tls](bugs/javascript-sends-token-without-tls.md): The JavaScript client followed an http URL from an https entry URL
- [javascript-throws-on-proxy-error](bugs/javascript-throws-on-proxy-error.md): The JavaScript client threw on a proxy's 4xx page
- [javascript-training-blocks-lease](bugs/javascript-training-blocks-lease.md): A round was abandoned while all of its JavaScript devices were training
- [javascript-trains-unverified-prefetch](bugs/javascript-trains-unverified-prefetch.md): The JavaScript client trained on bytes whose digest it had not checked
- [job-delete-erases-previous-release](bugs/job-delete-erases-previous-release.md): `job delete` erased the release that a withdrawal would restore
- [job-keeps-aggregators-that-no-coordinator-reaches](bugs/job-keeps-aggregators-that-no-coordinator-reaches.md): A job kept aggregators that no coordinator reached
- [job-moves-to-second-partitioned-coordinator](bugs/job-moves-to-second-partitioned-coordinator.md): A job moved from one partitioned coordinator to another, and waited again
- [json-artifact-stops-expire](bugs/json-artifact-stops-expire.md): A JSON artifact that resembles a manifest made `backup expire` crash
- [keras-attribute-order-swaps-weights](bugs/keras-attribute-order-swaps-weights.md): The Keras adapter swapped two layers if an app assigned them in another order
- [keras-backend-changes-layer-names](bugs/keras-backend-changes-layer-names.md): A subclassed Keras model that was saved on TensorFlow was refused on PyTorch and JAX
- [keras-bidirectional-names-change](bugs/keras-bidirectional-names-change.md): A Keras model with `Bidirectional` loaded only into its first instance
- [keras-drops-raw-torch-tensors](bugs/keras-drops-raw-torch-tensors.md): The Keras adapter omitted PyTorch tensors that have no Keras variable
- [keras-drops-torch-module-buffers](bugs/keras-drops-torch-module-buffers.md): The Keras adapter omitted the buffers of a wrapped PyTorch module
- [keras-file-of-same-network-is-refused](bugs/keras-file-of-same-network-is-refused.md): An app that read its unchanged network from a `.keras` file was refused
- [keras-nested-models-are-refused](bugs/keras-nested-models-are-refused.md): An unchanged Keras network with two nested functional models was refused
- [keras-omits-untracked-state](bugs/keras-omits-untracked-state.md): The Keras adapter omitted unbuilt layers and PyTorch modules in lists
- [keras-operand-order-swaps-weights](bugs/keras-operand-order-swaps-weights.md): In a functional Keras model, `item * user` instead of `user * item` swapped two layers
- [keras-operands-swap-wrapped-layers](bugs/keras-operands-swap-wrapped-layers.md): `b * a` instead of `a * b` still swapped two Keras branches that differ in an option
- [keras-scoring-is-refused](bugs/keras-scoring-is-refused.md): `evaluate --score`, sweeps and `simulate_job` refused a Keras model with two unnamed equal layers
- [keras-self-attributes-swap-layers](bugs/keras-self-attributes-swap-layers.md): Keras layers in attributes that start with `_self_` swapped silently
- [key-holders-are-not-scraped](bugs/key-holders-are-not-scraped.md): The Prometheus configuration omitted the key holders
- [kotlin-declines-negative-zero](bugs/kotlin-declines-negative-zero.md): A restarted Kotlin device declined a secure round whose `[training]` has `-0.0`
- [kotlin-deleted-release-lowers-number](bugs/kotlin-deleted-release-lowers-number.md): Kotlin returned release 0 for a deleted release of 0.5.0
- [kotlin-loses-release](bugs/kotlin-loses-release.md): Kotlin threw or returned release 0 while a release changed
- [kotlin-returns-unpinned-release](bugs/kotlin-returns-unpinned-release.md): Kotlin returns a stored release that no pinned key has signed
- [kotlin-trains-damaged-file](bugs/kotlin-trains-damaged-file.md): Kotlin used a stored file without checking its digest
- [kotlin-trusts-proxy-conflict](bugs/kotlin-trusts-proxy-conflict.md): The Kotlin client reports `NOT_COUNTED` for a published update
- [kotlin-upgrade-forgets-release-number](bugs/kotlin-upgrade-forgets-release-number.md): Kotlin returned release 0 for a damaged release of 0.5.0
- [l1-penalty-is-amplified](bugs/l1-penalty-is-amplified.md): The default optimizer amplified the devices' L1 penalty in large rounds
- [large-device-fails-every-round-after-retry](bugs/large-device-fails-every-round-after-retry.md): After a retry, one device with large norms failed every other sum of a secure job
- [large-model-stalls-event-loops](bugs/large-model-stalls-event-loops.md): A 256 MiB model stalled the event loops
- [large-norm-prevents-secure-retry](bugs/large-norm-prevents-secure-retry.md): One large norm disabled the retry of a secure job's clip norm
- [last-good-version-has-poisoned-round](bugs/last-good-version-has-poisoned-round.md): The guard's last good version had a poisoned round
- [late-holder-is-overruled](bugs/late-holder-is-overruled.md): A holder's removal of an enrollment key was overruled if it answered late
- [late-slow-minority-learns-slowly](bugs/late-slow-minority-learns-slowly.md): A slow group that joined late left the model over 3 points behind 20 rounds later
- [leader-cut-from-job-aggregators](bugs/leader-cut-from-job-aggregators.md): A job stayed blocked while its leader reached only other jobs' aggregators
- [leader-omits-unreachable-key-holder](bugs/leader-omits-unreachable-key-holder.md): A leader that lacked one key holder kept leading
- [leader-queues-outdated-writes](bugs/leader-queues-outdated-writes.md): A busy leader queued writes that could only fail
- [leader-with-slow-links-keeps-job](bugs/leader-with-slow-links-keeps-job.md): A job stayed blocked while its leader's replies from the aggregators took 1 to 6 s
- [leadership-moves-between-busy-coordinators](bugs/leadership-moves-between-busy-coordinators.md): The leadership kept moving between equally busy coordinators
- [leaving-aggregator-drops-only-copy](bugs/leaving-aggregator-drops-only-copy.md): After SIGTERM, an etcd error made an aggregator exit with the only copy of a checkpoint
- [leaving-aggregator-trusts-stale-holders](bugs/leaving-aggregator-trusts-stale-holders.md): During an etcd outage, a leaving aggregator relied on a holder that had crashed
- [less-noise-loses-common-words](bugs/less-noise-loses-common-words.md): With less noise, a heavy-hitters query lost common words
- [listed-coordinator-restarts-all-members](bugs/listed-coordinator-restarts-all-members.md): One member's pause restarted every etcd while a fourth coordinator was listed
- [listing-ends-at-emptied-directories](bugs/listing-ends-at-emptied-directories.md): A bucket's listing omitted objects after a large deletion
- [litert-example-scores-different-data](bugs/litert-example-scores-different-data.md): The LiteRT example scored an evaluation's two models on different text
- [locale-crossing-group-size-loses-history](bugs/locale-crossing-group-size-loses-history.md): A locale whose reports jump between under 10 and 20 or more has no reference
- [locale-hash-collision-pauses-job](bugs/locale-hash-collision-pauses-job.md): A shift between two locales with one hash pauses a healthy job
- [locale-near-group-size-resets-series](bugs/locale-near-group-size-resets-series.md): A locale's round with under 10 reports restarts its series of worse rounds
- [locale-shift-hides-harm-in-secure-job](bugs/locale-shift-hides-harm-in-secure-job.md): A secure job's guard misses harm to some devices that begins with a shift
- [locale-shift-pauses-secure-job](bugs/locale-shift-pauses-secure-job.md): A shift between locales pauses a healthy secure job
- [locale-shift-raises-secure-mean](bugs/locale-shift-raises-secure-mean.md): A large shift between locales raises a secure job's mean and pauses it
- [log-omits-published-versions](bugs/log-omits-published-versions.md): The log omitted publications, so a restore by the runbook reused a version
- [lost-blob-makes-survivors-unready](bugs/lost-blob-makes-survivors-unready.md): After one blob was lost everywhere, any coordinator's outage made the others unready
- [lost-blob-stops-all-backups](bugs/lost-blob-stops-all-backups.md): One lost blob stopped the backups of all later jobs
- [lost-holder-disks-end-participation-limit](bugs/lost-holder-disks-end-participation-limit.md): Successive disk losses of key holders ended a private job's participation limit
- [lost-last-sum-blocks-private-job](bugs/lost-last-sum-blocks-private-job.md): A private job whose last sum was lost never finished
- [lost-manifest-report-is-discarded](bugs/lost-manifest-report-is-discarded.md): `backup create` could discard its only report of a lost archived manifest
- [lost-model-blocks-unrelated-rollout](bugs/lost-model-blocks-unrelated-rollout.md): One job's lost flagged model failed the rollouts of an unrelated job
- [lost-page-hides-flagged-extension](bugs/lost-page-hides-flagged-extension.md): A lost page let a restore serve a copy of a flagged extension
- [lost-page-of-other-job-prevents-restore](bugs/lost-page-of-other-job-prevents-restore.md): A lost page of one job's version records prevented the restore of another job
- [lost-page-stops-replication](bugs/lost-page-stops-replication.md): One lost page of version records made disk replacements delete intact models
- [low-restore-bound-reuses-version](bugs/low-restore-bound-reuses-version.md): A restore with too low a `--last-version` can reuse a version number
- [low-restore-bound-spends-budget-twice](bugs/low-restore-bound-spends-budget-twice.md): A job continued although devices showed that its restore had lost a version
- [lowered-clip-norm-shortens-secure-step](bugs/lowered-clip-norm-shortens-secure-step.md): A lowered clip norm shortened one step of a secure average
- [lowered-rate-isolates-clipped-device](bugs/lowered-rate-isolates-clipped-device.md): A rollback with a lower local rate revealed the one clipped device
- [many-attribute-values-disable-pooled-tests](bugs/many-attribute-values-disable-pooled-tests.md): More than 24 attribute values disable the guard's pooled tests
- [many-tensors-cannot-be-created](bugs/many-tensors-cannot-be-created.md): `job create` timed out on a model with the permitted number of tensors
- [many-tensors-stall-aggregators](bugs/many-tensors-stall-aggregators.md): Uploads with many tensors blocked the aggregators of all jobs
- [many-tensors-stall-other-jobs](bugs/many-tensors-stall-other-jobs.md): A job with many tensors stalled other jobs and filled the coordinators' memory
- [median-retry-blocks-new-job](bugs/median-retry-blocks-new-job.md): A retry that resolved the median norm clipped widely spread updates
- [metric-mean-ignores-example-counts](bugs/metric-mean-ignores-example-counts.md): Metric means were not weighted by example counts
- [metrics-fail-after-archive](bugs/metrics-fail-after-archive.md): `job metrics` failed after `job archive`
- [metrics-use-training-weights](bugs/metrics-use-training-weights.md): Metrics are weighted as the updates are
- [missing-release-falls-back-to-flagged-model](bugs/missing-release-falls-back-to-flagged-model.md): A restore that withdrew a missing release served a flagged model
- [mixed-apps-amplify-secure-step](bugs/mixed-apps-amplify-secure-step.md): Old and current apps that all sent controls made a secure step 43 times too long
- [moved-coordinator-never-rejoins](bugs/moved-coordinator-never-rejoins.md): A coordinator that moved with its data never rejoined after minutes of downtime
- [mutual-releases-prevent-restore](bugs/mutual-releases-prevent-restore.md): Jobs that had released each other's models could not be restored
- [narrowed-route-serves-other-language](bugs/narrowed-route-serves-other-language.md): Narrowing a routed job's training gives its phones the entry job's language
- [new-cli-calls-a-backup-invalid](bugs/new-cli-calls-a-backup-invalid.md): During an upgrade, the CLI called a release or an intact backup invalid
- [new-client-repeats-open-round](bugs/new-client-repeats-open-round.md): A new `DeviceClient` for each call trained one round again and again
- [new-leader-restarts-selection-timeout](bugs/new-leader-restarts-selection-timeout.md): Each new leader restarted `selection_timeout_seconds`
- [new-unit-in-one-group-pauses-job](bugs/new-unit-in-one-group-pauses-job.md): One group's new app version with another unit can pause a healthy job
- [node-without-progress-keeps-work](bugs/node-without-progress-keeps-work.md): Two failure domains that could not reach each other committed no update
- [noise-alert-outlasts-its-remedy](bugs/noise-alert-outlasts-its-remedy.md): A private guard's noise alert stayed after its remedy had worked
- [non-ascii-values-share-stratum](bugs/non-ascii-values-share-stratum.md): Attribute values outside ASCII shared a stratum if their lengths were equal
- [non-utf8-old-state-stops-two-coordinators](bugs/non-utf8-old-state-stops-two-coordinators.md): A member state of 0.5.0 that is not UTF-8 stopped a cluster of two
- [normalized-round-isolates-unclipped-device](bugs/normalized-round-isolates-unclipped-device.md): The normalized round after a rollback revealed the one unclipped device
- [normalized-secure-step-length](bugs/normalized-secure-step-length.md): A normalized secure round's step was up to an eighth too long or short
- [offline-locale-makes-damaged-version-last-good](bugs/offline-locale-makes-damaged-version-last-good.md): A round without the harmed locale makes a damaged version the last good one
- [old-cluster-directory-reverts-secrets](bugs/old-cluster-directory-reverts-secrets.md): An old copy of the cluster directory brought back retired secrets
- [old-directory-replaces-release-key](bugs/old-directory-replaces-release-key.md): An old cluster directory destroyed the pinned release key
- [old-disk-of-release-0-5-is-trusted](bugs/old-disk-of-release-0-5-is-trusted.md): An old disk that shows no sign of its reversal can vote while its only witness is down
- [old-disk-without-witness-loses-version](bugs/old-disk-without-witness-loses-version.md): An old disk lost a version while its only witness was down
- [old-follower-endorses-refused-list](bugs/old-follower-endorses-refused-list.md): A follower of release 0.5.0 had a list endorsed that the leader abandoned
- [old-host-confirms-versions](bugs/old-host-confirms-versions.md): The old host of a moved coordinator confirmed versions
- [old-host-starts-during-outage](bugs/old-host-starts-during-outage.md): With an external etcd, an old host that started while all coordinators were down excluded them
- [old-progress-covers-undecodable-job](bugs/old-progress-covers-undecodable-job.md): An old progress file made a coordinator ready without an undecodable job's later blobs
- [old-upload-hides-lineage](bugs/old-upload-hides-lineage.md): A job that 0.6.0 created from an export hid the model's lineage from later uploads
- [older-copy-erases-repeated-release](bugs/older-copy-erases-repeated-release.md): A job from an older copy erased a release that had been withdrawn and created again
- [older-copy-erases-route-and-rollout](bugs/older-copy-erases-route-and-rollout.md): A job from an older copy erased a release for another locale, and a completed rollout
- [older-overlapping-backup-wins](bugs/older-overlapping-backup-wins.md): Of two overlapping backups, the older replaced the newer
- [one-partitioned-device-evicts-uploads](bugs/one-partitioned-device-evicts-uploads.md): One device that could not reach its aggregator ended all uploads there
- [one-request-hides-unreachable-aggregator](bugs/one-request-hides-unreachable-aggregator.md): One device's requests hid an aggregator that the others could not reach
- [opening-round-is-reported-as-ended](bugs/opening-round-is-reported-as-ended.md): An aggregator answered "round 6 has ended" just as that round opened
- [optimizer-amplifies-secure-rounding](bugs/optimizer-amplifies-secure-rounding.md): In a secure job, `adam`, `yogi` and plugins erased rows that no device changed
- [optimizer-damages-pretrained-model](bugs/optimizer-damages-pretrained-model.md): The default optimizer erased pretrained values that devices hardly changed
- [optimizer-kind-change-keeps-state](bugs/optimizer-kind-change-keeps-state.md): A change from `adaptive` to `whitened` kept the optimizer's state
- [optimizer-state-exceeds-blob-limit](bugs/optimizer-state-exceeds-blob-limit.md): The backup of a model of narrow matrices could not be restored
- [optimizer-state-exceeds-header-limit](bugs/optimizer-state-exceeds-header-limit.md): A model with very long tensor names was accepted, and blocked its first round
- [other-cluster-key-counts-device-twice](bugs/other-cluster-key-counts-device-twice.md): An aggregator with another `cluster.key` let a device count twice
- [other-cluster-replaces-private-backup](bugs/other-cluster-replaces-private-backup.md): Another cluster's backup replaced the record from which a private job could continue
- [other-metadata-hides-flagged-copy](bugs/other-metadata-hides-flagged-copy.md): Other metadata hides a copy of a flagged model
- [outdated-node-takes-work](bugs/outdated-node-takes-work.md): A node of an earlier release took work that it could not do
- [partitioned-coordinator-retakes-leadership](bugs/partitioned-coordinator-retakes-leadership.md): A coordinator that reached no aggregator kept deposing a working leader
- [partitioned-leader-waits-for-its-store](bugs/partitioned-leader-waits-for-its-store.md): A leader that reached no other coordinator kept its jobs for 25 s
- [pending-comparison-has-stale-recipients](bugs/pending-comparison-has-stale-recipients.md): A comparison stored the recipients of its request, not of its round
- [pending-settings-are-ignored](bugs/pending-settings-are-ignored.md): A pending change of settings was ignored, or applied unchecked
- [periodic-backup-makes-second-restore-stopped](bugs/periodic-backup-makes-second-restore-stopped.md): A periodic backup during a second restore left the job stopped
- [persistent-device-hangs-after-fork](bugs/persistent-device-hangs-after-fork.md): `PersistentDevice` hung after its training function had forked a worker
- [plugin-publishes-nan-state](bugs/plugin-publishes-nan-state.md): A plugin's state was published although it held NaN
- [pods-read-other-tls-keys](bugs/pods-read-other-tls-keys.md): The chart's nodes read the TLS keys of their whole role
- [polling-gains-invitations](bugs/polling-gains-invitations.md): A device that polls gets more invitations in a steered job
- [pooled-groups-lose-their-reference](bugs/pooled-groups-lose-their-reference.md): Harm during the absence of pooled locales was missed, or was in the last good version
- [portfolio-drops-default-optimizer-keys](bugs/portfolio-drops-default-optimizer-keys.md): Naming the default optimizer dropped a portfolio's optimizer keys
- [privacy-plan-prints-refused-job](bugs/privacy-plan-prints-refused-job.md): `privacy plan` printed a job file that `job create` refused
- [private-evaluation-counts-nan-as-midrange](bugs/private-evaluation-counts-nan-as-midrange.md): A private evaluation counted devices without a value as the middle of the range
- [private-evaluation-miscounts-invalid-values](bugs/private-evaluation-miscounts-invalid-values.md): A private evaluation was biased if slow devices lacked a metric
- [private-gate-names-cohort-that-splits-pool](bugs/private-gate-names-cohort-that-splits-pool.md): A private gate named a `cohort_size`, and refused the same model at that size
- [private-gate-names-insufficient-values](bugs/private-gate-names-insufficient-values.md): A private gate's refusal named a cohort and a tolerance that did not suffice
- [private-gate-passes-nan-model](bugs/private-gate-passes-nan-model.md): A private gate released a model that gave NaN on 2.5% of the devices
- [private-guard-confirms-harm](bugs/private-guard-confirms-harm.md): A private guard took an inconclusive check for a confirmation
- [private-job-coarse-copies](bugs/private-job-coarse-copies.md): A private job's devices trained coarse copies
- [private-job-refuses-its-own-file](bugs/private-job-refuses-its-own-file.md): A private job could not evaluate the file that it was created from
- [private-job-stops-learning-after-rollback](bugs/private-job-stops-learning-after-rollback.md): A private job from a random model nearly stopped learning after a rollback or a repeated base
- [private-secure-slices-shorten-mean](bugs/private-secure-slices-shorten-mean.md): A private secure job published a fraction of the mean delta
- [prolific-minority-counts-too-little](bugs/prolific-minority-counts-too-little.md): Heavy writers counted too little although direction classes found them
- [proximal-term-diverges-at-high-rate](bugs/proximal-term-diverges-at-high-rate.md): The proximal term diverged at a rate that only clipping kept stable
- [proximal-term-doubles-after-skipped-step](bugs/proximal-term-doubles-after-skipped-step.md): The proximal term counted twice after a skipped step
- [proximal-term-lost-with-opacus](bugs/proximal-term-lost-with-opacus.md): An optimizer that rebuilds `.grad` dropped the proximal term
- [proximal-term-lost-with-scaler](bugs/proximal-term-lost-with-scaler.md): The proximal term was lost under a `GradScaler` with clipping
- [prune-after-restore-deletes-recent-models](bugs/prune-after-restore-deletes-recent-models.md): After a restore, a relative `job prune` deleted every earlier model
- [punctual-call-leaves-its-round](bugs/punctual-call-leaves-its-round.md): A call that started on time left the round that selected it
- [python-uses-truncated-prefetch](bugs/python-uses-truncated-prefetch.md): The Python SDK used a truncated prefetch as verified
- [qlora-adapter-contains-base-state](bugs/qlora-adapter-contains-base-state.md): An adapter on a quantized base contained the base's quantization state
- [quantization-observers-stay-frozen](bugs/quantization-observers-stay-frozen.md): `save_module` froze the observers of quantization-aware training
- [quantized-keras-weights-have-wrong-roles](bugs/quantized-keras-weights-have-wrong-roles.md): The weights of a quantized Keras layer had wrong roles
- [query-generator-runs-on-loop-thread](bugs/query-generator-runs-on-loop-thread.md): A query function that is a generator runs on the event loop's thread
- [query-omits-numpy-booleans](bugs/query-omits-numpy-booleans.md): A query omitted NumPy's booleans, and ordinary Thai and Tamil words
- [query-string-replaces-cached-model](bugs/query-string-replaces-cached-model.md): One request without a token replaced a model in the CDN's cache
- [raft-streams-stall](bugs/raft-streams-stall.md): After a partition had healed, the leader's crash stopped the cluster for a minute
- [range-downloads-exhaust-memory](bugs/range-downloads-exhaust-memory.md): Downloads with a bounded range still exhausted an aggregator's memory
- [rare-locale-fails-secure-gate](bugs/rare-locale-fails-secure-gate.md): A few phones of another locale made a secure job's gate refuse every model
- [rare-locales-take-large-locale-slice](bugs/rare-locales-take-large-locale-slice.md): Rare locales took a large locale's slice, and a secure job's gate refused every model
- [rare-rows-are-taken-for-decay](bugs/rare-rows-are-taken-for-decay.md): The gradients of rare words were taken for weight decay, and Adam's L2 penalty was not
- [read-only-aggregator-abandons-rounds](bugs/read-only-aggregator-abandons-rounds.md): An aggregator with a read-only disk kept its shard, and no round published
- [readded-node-keeps-retired-certificate](bugs/readded-node-keeps-retired-certificate.md): A node that was added again after a CA's rotation kept its retired certificate
- [rebuilt-records-stop-periodic-backup](bugs/rebuilt-records-stop-periodic-backup.md): After the restore of rebuilt version records, the periodic backup refused the job
- [reconnecting-devices-displace-uploads](bugs/reconnecting-devices-displace-uploads.md): At the descriptor limit, waiting devices that reconnected displaced uploads
- [recreated-job-empties-running-backup](bugs/recreated-job-empties-running-backup.md): A backup exited with 0 without the models of a job that was created again
- [recreated-job-inherits-lost-census](bugs/recreated-job-inherits-lost-census.md): The gate of a recreated job refused because of the deleted job's lost census
- [refusal-alert-counts-downloads](bugs/refusal-alert-counts-downloads.md): The alert for refused updates fired at any rate behind a cache
- [refused-aggregator-raises-no-alert](bugs/refused-aggregator-raises-no-alert.md): An aggregator that was refused for its cluster.key raised no alert
- [refused-old-host-excludes-majority](bugs/refused-old-host-excludes-majority.md): With an external etcd, a refused old host took over and excluded a healthy majority
- [refused-restore-leaves-private-blobs](bugs/refused-restore-leaves-private-blobs.md): A refused restore left a private job's sums on every coordinator
- [refusing-key-holder-is-ready](bugs/refusing-key-holder-is-ready.md): A key holder that refused every device showed as ready
- [regression-alert-shows-unchanged-value](bugs/regression-alert-shows-unchanged-value.md): The guard's alert names no locale and shows an improved loss
- [rejoin-takes-removed-member-id](bugs/rejoin-takes-removed-member-id.md): An emptied coordinator never rejoined if it started beside a lagging one
- [release-downloads-exhaust-memory](bugs/release-downloads-exhaust-memory.md): Slow downloads of releases exhausted an aggregator's memory
- [release-key-rotation-is-reverted](bugs/release-key-rotation-is-reverted.md): A routine command brought back the replaced release key
- [remaining-release-is-unchecked](bugs/remaining-release-is-unchecked.md): The release that an untargeted device keeps is unchecked and hidden
- [remote-address-becomes-local-directory](bugs/remote-address-becomes-local-directory.md): A remote address or an empty argument became a local backup directory
- [removal-trusts-unverified-blobs](bugs/removal-trusts-unverified-blobs.md): `node remove` removed the last intact copy of a version
- [removed-aggregator-delays-check-ins](bugs/removed-aggregator-delays-check-ins.md): Check-ins stall 20 minutes after the removal of the other aggregator
- [renewal-fails-with-key-holders](bugs/renewal-fails-with-key-holders.md): `certificate renew` failed in a local cluster with key holders
- [repaired-plugin-is-not-loaded](bugs/repaired-plugin-is-not-loaded.md): A repaired plugin was not loaded
- [repeated-archive-copies-nothing](bugs/repeated-archive-copies-nothing.md): `job archive` into a second directory succeeded and copied nothing
- [repeated-command-changes-recreated-job](bugs/repeated-command-changes-recreated-job.md): A retried command took effect again, in a later job with the same ID or after 4,096 others
- [repeated-release-is-not-served](bugs/repeated-release-is-not-served.md): A confirmed release of a successor job reaches no phone
- [repeated-source-job-creation-fails](bugs/repeated-source-job-creation-fails.md): Repeating the creation of a `[source]` job failed after an update and the source's deletion
- [replaced-arm-release-returns](bugs/replaced-arm-release-returns.md): A replaced arm's model returns with the entry job's next release
- [replaced-gradient-multiplies-proximal-term](bugs/replaced-gradient-multiplies-proximal-term.md): The proximal term was multiplied if `backward` replaced a gradient
- [required-secure-aggregation-refuses-file-evaluation](bugs/required-secure-aggregation-refuses-file-evaluation.md): With `require_secure_aggregation`, no model file could be evaluated
- [resaved-extension-of-upload-loses-flag](bugs/resaved-extension-of-upload-loses-flag.md): An upload's extension loses its flag if it is saved without metadata
- [resource-limit-wipes-intact-member](bugs/resource-limit-wipes-intact-member.md): A limit on memory or file size wipes an intact etcd member
- [restart-forgets-confirmed-loss](bugs/restart-forgets-confirmed-loss.md): A coordinator that restarts during an outage stays unready if a blob is lost everywhere
- [restart-hides-sleeping-devices-from-gate](bugs/restart-hides-sleeping-devices-from-gate.md): An aggregator's restart hides sleeping devices from a gate
- [restart-needs-listed-majority](bugs/restart-needs-listed-majority.md): A pause stopped the cluster while a dead coordinator's replacement was listed
- [restart-without-host-counter-stops-cluster](bugs/restart-without-host-counter-stops-cluster.md): A healed partition stopped two coordinators whose `/dev/shm` was read-only
- [restarted-etcd-votes-without-priority](bugs/restarted-etcd-votes-without-priority.md): A reverted member loses a confirmed write if the lagging member's etcd has exited once
- [restore-commits-lost-uploads](bugs/restore-commits-lost-uploads.md): A restore succeeded although its uploads were lost meanwhile
- [restore-drops-oldest-releases](bugs/restore-drops-oldest-releases.md): A restore of a job with 16 releases dropped the oldest
- [restore-during-upgrade-serves-withdrawn-release](bugs/restore-during-upgrade-serves-withdrawn-release.md): A coordinator of 0.4.0 ignored `--serve-release`
- [restore-failover-drops-releases](bugs/restore-failover-drops-releases.md): A restore that changed its coordinator dropped releases
- [restore-fails-with-one-full-disk](bugs/restore-fails-with-one-full-disk.md): One full disk made every restore fail
- [restore-margin-prunes-saved-models](bugs/restore-margin-prunes-saved-models.md): A restore's lost versions displace saved models from the retention window
- [restore-miscounts-remaining-rounds](bugs/restore-miscounts-remaining-rounds.md): A restore gave a job 1.8e12 more rounds, or an unusable `max_version`
- [restore-of-pruned-job-fills-disks](bugs/restore-of-pruned-job-fills-disks.md): The restore of a pruned job filled the disks, and left its uploads
- [restore-omits-previous-device-key](bugs/restore-omits-previous-device-key.md): A restore during a rotation of `device.key` refused the earlier tokens
- [restore-order-drops-earlier-release](bugs/restore-order-drops-earlier-release.md): A restore silently dropped earlier releases of a job that was not restored yet
- [restore-procedure-prunes-released-model](bugs/restore-procedure-prunes-released-model.md): The runbook's restore deleted the released model from its source job
- [restore-prunes-gate-candidate](bugs/restore-prunes-gate-candidate.md): A restore pruned the candidate of a recent comparison
- [restore-prunes-model-released-during-backup](bugs/restore-prunes-model-released-during-backup.md): A restored job pruned a model that was released during its backup
- [restore-revives-stopped-arm](bugs/restore-revives-stopped-arm.md): A stopped arm was restored as paused
- [restore-serves-copy-of-flagged-model](bugs/restore-serves-copy-of-flagged-model.md): A restore that withdrew a missing release served a copy of a flagged model
- [restore-serves-flagged-release](bugs/restore-serves-flagged-release.md): A restore's `--serve-release` fell back to a flagged model
- [restore-serves-withdrawn-remaining-release](bugs/restore-serves-withdrawn-remaining-release.md): A restore serves a remaining release that was withdrawn after the backup
- [restore-times-out-on-slow-link](bugs/restore-times-out-on-slow-link.md): A restore from a bucket failed on a healthy link of 12 Mbit/s
- [restored-key-holder](bugs/restored-key-holder.md): Two key holders that were restored from copies released a second sum
- [restored-secure-job-stalls](bugs/restored-secure-job-stalls.md): A restored secure job abandoned every round, and never showed as blocked
- [resume-after-restore-accepts-regression](bugs/resume-after-restore-accepts-regression.md): The `job resume` after a restore accepted a regression
- [resumed-simulation-swaps-keras-layers](bugs/resumed-simulation-swaps-keras-layers.md): A simulation from an earlier one's model swapped two Keras layers
- [resumed-sweep-mixes-old-results](bugs/resumed-sweep-mixes-old-results.md): A resumed sweep ranked results of old code
- [retention-deletes-version-0](bugs/retention-deletes-version-0.md): `versions_per_doubling = 0` deleted version 0
- [retire-ca-ignores-intermediate-ca](bugs/retire-ca-ignores-intermediate-ca.md): `retire-ca` retired the root of a key holder's intermediate CA
- [retire-ca-ignores-key-holders](bugs/retire-ca-ignores-key-holders.md): `certificate retire-ca` succeeded while key holders still used the old CA
- [retired-app-version-resets-attribute-references](bugs/retired-app-version-resets-attribute-references.md): The guard forgets an attribute value's past when an app version retires
- [retired-ticket-key-hides-receipt](bugs/retired-ticket-key-hides-receipt.md): A counted update got `invalid_ticket` once its ticket key was retired
- [retried-check-in-skips-census-confirmation](bugs/retried-check-in-skips-census-confirmation.md): A retried check-in is answered before its census entry has a copy
- [retry-accepts-regression](bugs/retry-accepts-regression.md): A retry of a blocked job accepts a regression
- [returning-node-ends-round-early](bugs/returning-node-ends-round-early.md): A node that had missed an outage advanced the cluster clock, which ended the open round
- [reused-budget-keeps-copy-spacing](bugs/reused-budget-keeps-copy-spacing.md): A version was published as an average although differences were turned off
- [reused-metrics-dictionary](bugs/reused-metrics-dictionary.md): A reused metrics dictionary let a gate release a worse model
- [reverted-disk-keeps-its-vote](bugs/reverted-disk-keeps-its-vote.md): A disk that reverted under a running coordinator kept its vote
- [reverted-volume-stops-cluster](bugs/reverted-volume-stops-cluster.md): A reverted volume lost versions, and the third coordinator's return then stopped the cluster
- [rise-check-starves-selection](bugs/rise-check-starves-selection.md): The checks of a worse mean took a small job's candidates, once per aggregator
- [risen-norms-isolate-unclipped-device](bugs/risen-norms-isolate-unclipped-device.md): After a sudden rise of norms, a rollback revealed the one unclipped device
- [rollback-after-upgrade-raises-private-rate](bugs/rollback-after-upgrade-raises-private-rate.md): After the upgrade, a rollback gave the full rate to a private job that had had `fine_tune = true`
- [rollback-ages-young-model](bugs/rollback-ages-young-model.md): After a rollback to a young version with a high number, a job rejected every honest update
- [rollback-inherits-full-rate](bugs/rollback-inherits-full-rate.md): A rollback gave a pretrained tensor the full rate of a discarded round
- [rolling-restart-abandons-round](bugs/rolling-restart-abandons-round.md): A rolling restart abandoned the open round if one of its shards had no report yet
- [rollout-reaches-unscored-devices](bugs/rollout-reaches-unscored-devices.md): A rollout reached devices that the gate had omitted
- [rollout-replaces-uncompared-release](bugs/rollout-replaces-uncompared-release.md): A rollout replaced a release that its gate had never seen
- [rotation-activates-previously-added-key](bugs/rotation-activates-previously-added-key.md): After an unfinished rotation, the next one created no new key
- [rounded-decay-is-amplified](bugs/rounded-decay-is-amplified.md): The default optimizer amplifies a weight decay that the uploads' rounding has made noisy
- [routed-device-scores-its-entry-job](bugs/routed-device-scores-its-entry-job.md): A routed device could get a scoring assignment of its entry job
- [routed-gate-ignores-lost-entry-census](bugs/routed-gate-ignores-lost-entry-census.md): A new routed job's gate ignores that its entry job's census is lost
- [routed-gate-undercounts-offline-devices](bugs/routed-gate-undercounts-offline-devices.md): A narrow route's gate undercounted the devices that had not returned
- [routed-rounds-are-trained-again](bugs/routed-rounds-are-trained-again.md): Kotlin and JavaScript trained completed rounds in a loop
- [routes-overflow-entry-job](bugs/routes-overflow-entry-job.md): A valid portfolio overflowed its entry job's record
- [salvage-discards-intact-versions](bugs/salvage-discards-intact-versions.md): A salvage of a lagging disk kept only version 0
- [salvage-erases-saved-releases](bugs/salvage-erases-saved-releases.md): A salvage replaced a backup's releases by those of a damaged disk
- [salvage-omits-job-silently](bugs/salvage-omits-job-silently.md): `backup salvage` omitted a job with a damaged key, and exited with 0
- [salvage-overwrites-newer-backup](bugs/salvage-overwrites-newer-backup.md): A salvage replaced a newer saved job record
- [salvage-prefers-obsolete-job-record](bugs/salvage-prefers-obsolete-job-record.md): One flipped bit in an obsolete record made `backup salvage` omit intact versions
- [salvage-revives-deleted-records](bugs/salvage-revives-deleted-records.md): A salvage of a damaged database revived records of deleted jobs
- [salvage-saves-previous-job-record](bugs/salvage-saves-previous-job-record.md): After one flipped bit, `backup salvage` omitted the last version and exited with 0
- [salvage-writes-unrestorable-backup](bugs/salvage-writes-unrestorable-backup.md): `backup salvage` exited with 0 and wrote a backup with a gap in its versions
- [salvaged-job-stops-periodic-backup](bugs/salvaged-job-stops-periodic-backup.md): After a salvage and a restore, the periodic backup refused a newer job
- [same-number-has-two-models](bugs/same-number-has-two-models.md): One release number names two models after a phone's profile changes
- [same-size-vocabulary-permutes-hidden-units](bugs/same-size-vocabulary-permutes-hidden-units.md): A new vocabulary of equal size permuted an LSTM's gates
- [scaled-logits-break-first-step](bugs/scaled-logits-break-first-step.md): The first step ruined a random model whose logits have a temperature
- [scan-delays-heartbeats](bugs/scan-delays-heartbeats.md): Busy aggregators missed heartbeats because they read the cluster's state in small pages
- [scattered-unused-values-are-erased](bugs/scattered-unused-values-are-erased.md): Any penalty on the devices erased the unused values of a matrix whose slices had grown
- [script-release-blocks-withdrawal](bugs/script-release-blocks-withdrawal.md): A release for `zh-Hans` counts as replacing one for `zh`
- [script-shares-are-ignored](bugs/script-shares-are-ignored.md): Population shares by script gave the wrong weights
- [second-process-deletes-temporary-files](bugs/second-process-deletes-temporary-files.md): A second process deleted a coordinator's temporary files
- [second-restore-ignores-tombstone](bugs/second-restore-ignores-tombstone.md): A second restore reused version numbers that the cluster knew
- [second-withdrawal-serves-withdrawn-tensors](bugs/second-withdrawal-serves-withdrawn-tensors.md): A second withdrawal serves the tensors that the first one withdrew
- [secure-arm-captures-old-apps](bugs/secure-arm-captures-old-apps.md): Apps that cannot mask were routed to a secure job
- [secure-average-first-round](bugs/secure-average-first-round.md): A secure job published nothing if its first updates were far below `clip_norm`
- [secure-clip-norm-is-mispredicted](bugs/secure-clip-norm-is-mispredicted.md): A secure job with a fixed clip norm stalled after a lower rate, and clipped every update after a rollback
- [secure-controls-hide-noise](bugs/secure-controls-hide-noise.md): A secure job with control variates counted pure noise
- [secure-guard-pauses-below-range](bugs/secure-guard-pauses-below-range.md): A secure guard paused for a small change below the metric's range
- [secure-job-counts-broken-app-version](bugs/secure-job-counts-broken-app-version.md): A secure job lifted its outlier limits for a broken app version
- [secure-job-needs-rollback](bugs/secure-job-needs-rollback.md): A small fleet's secure job waited for a rollback after a lost sum
- [secure-job-rejects-devices-with-controls](bugs/secure-job-rejects-devices-with-controls.md): In a secure job with a tiny local rate, controls dominated the norm
- [secure-mean-ignores-interruptions](bugs/secure-mean-ignores-interruptions.md): A secure evaluation's overall means were not corrected for interruptions
- [secure-metrics-use-training-weights](bugs/secure-metrics-use-training-weights.md): A secure job's mean metric had the weights of its updates
- [secure-non-finite-updates-raise-no-alert](bugs/secure-non-finite-updates-raise-no-alert.md): NaN updates raised no alert in a secure job
- [secure-rotation-error-moves-constant-buffer](bugs/secure-rotation-error-moves-constant-buffer.md): A large constant buffer drifted in a secure job
- [secure-sum-scale](bugs/secure-sum-scale.md): A secure sum wrapped around its modulus, or was mostly rounding noise
- [selector-is-started-as-aggregator](bugs/selector-is-started-as-aggregator.md): The manual's commands started a selector as an aggregator
- [selector-refuses-after-a-pause](bugs/selector-refuses-after-a-pause.md): A selector with spare capacity refused check-ins after a short pause
- [selectors-flood-coordinators-for-manifests](bugs/selectors-flood-coordinators-for-manifests.md): After a region's loss, the selectors asked the coordinators for 80 manifests a second
- [serve-release-names-flagged-copy](bugs/serve-release-names-flagged-copy.md): `--serve-release` returns to a copy of a flagged model
- [server-restores-withdrawn-remaining-release](bugs/server-restores-withdrawn-remaining-release.md): Only the client refused a restore that could undo a withdrawal
- [shard-roles](bugs/shard-roles.md): Only the last shard's recorded roles applied
- [shared-layers-diverge](bugs/shared-layers-diverge.md): Copies of a shared weight diverge in a private job if none or all of its names are those of embeddings
- [shared-outages-count-as-flapping](bugs/shared-outages-count-as-flapping.md): Healthy coordinators reported `flapping` after outages of etcd
- [shared-storage-tie-breaks-private-job](bugs/shared-storage-tie-breaks-private-job.md): A private job hardly learned if two parameters shared their storage
- [shift-within-pool-pauses-job](bugs/shift-within-pool-pauses-job.md): A shift between pooled small locales pauses a healthy job
- [signing-refusal-is-outvoted](bugs/signing-refusal-is-outvoted.md): A key holder's refusal after the dry run was outvoted
- [silent-suspect-member-votes](bugs/silent-suspect-member-votes.md): A lagging member joined a reverted one whose node did not answer
- [simulator-hides-repeated-devices](bugs/simulator-hides-repeated-devices.md): A second secure simulation of one model stalls without a cause
- [single-holders-budget-spreads](bugs/single-holders-budget-spreads.md): One key holder's record of another budget spread, and blocked a private job for good
- [single-large-update-blocks-job](bugs/single-large-update-blocks-job.md): One large update cost a secure job of plain averaging two sums
- [single-reports-pause-healthy-job](bugs/single-reports-pause-healthy-job.md): Single reports of three different locales pause a healthy job
- [skipped-release-blocks-job-deletion](bugs/skipped-release-blocks-job-deletion.md): A release that a withdrawal had skipped prevented the deletion of its model's job
- [skipped-version-shows-other-metrics](bugs/skipped-version-shows-other-metrics.md): After a restore, `job metrics --version N` printed another model's metrics
- [slot-state-fails-as-json](bugs/slot-state-fails-as-json.md): A `slot_state` that was stored as JSON cannot be decoded
- [slow-commits-lengthen-check-in-period](bugs/slow-commits-lengthen-check-in-period.md): After a short pause, devices slept five times as long as the job could afford
- [slow-minority-is-never-counted](bugs/slow-minority-is-never-counted.md): A slow group of under 5% of the phones was never counted
- [slow-uploads-crash-aggregators](bugs/slow-uploads-crash-aggregators.md): An aggregator without a free descriptor exited when it read the network counters
- [small-disk-is-ready-without-history](bugs/small-disk-is-ready-without-history.md): A coordinator whose new disk was once full was ready without the history
- [small-equal-tensors-are-merged](bugs/small-equal-tensors-are-merged.md): A secure job tied two layers that started equal and had small deltas
- [small-random-weights-never-learn](bugs/small-random-weights-never-learn.md): A deep model of small random weights never learns
- [small-round-waits-for-deadline](bugs/small-round-waits-for-deadline.md): A round with at most 15 updates waited for its deadline if one device was silent
- [small-secure-cohort-pools-large-locale](bugs/small-secure-cohort-pools-large-locale.md): A secure gate refused if no single locale could spare devices for the pool of rare ones
- [sole-key-holder-path-retakes-leadership](bugs/sole-key-holder-path-retakes-leadership.md): The only coordinator with three key holders kept leading without aggregators
- [source-job-fails-after-archive](bugs/source-job-fails-after-archive.md): No job could start from a version whose manifest was archived
- [source-job-rejects-honest-updates](bugs/source-job-rejects-honest-updates.md): A job that started from a model of a few steps rejected every honest update
- [split-routes-count-as-not-targeted](bugs/split-routes-count-as-not-targeted.md): A gate refuses a better model if two routes together cover the entry job's arm
- [spread-norms-fail-secure-retry](bugs/spread-norms-fail-secure-retry.md): Widely spread norms can cost a secure job of plain averaging two sums
- [stable-locales-hide-shift](bugs/stable-locales-hide-shift.md): Constant locales hide a shift, which then pauses a healthy secure job
- [staged-release-moves-all-phones](bugs/staged-release-moves-all-phones.md): After an upgrade, a release at 5% changes the model of every phone of a route
- [stale-key-holder-refuses-new-tokens](bugs/stale-key-holder-refuses-new-tokens.md): One key holder without a new enrollment key stopped a secure job, and showed as ready
- [stale-reference-hides-harm](bugs/stale-reference-hides-harm.md): A slight decline of one metric kept the guard's reference at version 0
- [stalled-store-outlasts-device-timeout](bugs/stalled-store-outlasts-device-timeout.md): A stalled or refusing bucket made devices leave the CDN
- [start-counts-listed-coordinators](bugs/start-counts-listed-coordinators.md): A start counted the listed coordinators instead of etcd's voters
- [start-of-old-release-makes-disk-foreign](bugs/start-of-old-release-makes-disk-foreign.md): After one start with release 0.5.0, a coordinator's own disk was refused as another cluster's
- [step-bounds-slow-fine-tuning](bugs/step-bounds-slow-fine-tuning.md): A pretrained model learns too slowly with a low rate on the devices
- [stopped-aggregator-blocks-gate-of-recreated-job](bugs/stopped-aggregator-blocks-gate-of-recreated-job.md): An aggregator that misses a job's deletion and recreation makes the new job's gate refuse
- [stopped-arm-hides-later-releases](bugs/stopped-arm-hides-later-releases.md): A stopped arm's release hides every later release of the entry job
- [stopped-arm-is-not-replaced](bugs/stopped-arm-is-not-replaced.md): The entry job's release does not replace a stopped arm that has a condition
- [stopped-peer-fails-multi-job-check-in](bugs/stopped-peer-fails-multi-job-check-in.md): A check-in with many jobs times out while the other aggregator is stopped
- [storage-wait-loses-private-round](bugs/storage-wait-loses-private-round.md): A sealed round that waited for storage was lost when its aggregators restarted in turn
- [storage-wait-uses-up-fetch-timeout](bugs/storage-wait-uses-up-fetch-timeout.md): After a long wait for storage, one failed fetch abandoned the round
- [store-waits-for-lost-followers](bugs/store-waits-for-lost-followers.md): After a region's loss, a version's store took up to 39 s
- [stored-files-lack-cache-control](bugs/stored-files-lack-cache-control.md): Files in the artifact store had no Cache-Control
- [stored-report-ignores-new-pins](bugs/stored-report-ignores-new-pins.md): A stored report went to a key holder that was no longer pinned
- [stored-slot-outlives-job-change](bugs/stored-slot-outlives-job-change.md): A device sleeps until its stored slot although its named jobs have changed
- [stricter-holder-blocks-rollback](bugs/stricter-holder-blocks-rollback.md): The manual omitted that one stricter key holder can block a job after a rollback
- [swapped-entry-jobs-block-withdrawal](bugs/swapped-entry-jobs-block-withdrawal.md): Two jobs refuse each other's withdrawal
- [sweep-fails-with-dataloader-workers](bugs/sweep-fails-with-dataloader-workers.md): A `DataLoader` with workers failed in the sweep and in the simulator
- [sweep-misreads-runs](bugs/sweep-misreads-runs.md): A sweep ended at one error, averaged accuracy with loss, and wrote another job than it ranked
- [sweep-ranks-highest-error-first](bugs/sweep-ranks-highest-error-first.md): A sweep scored with `{"mae": x}` ranked the worst run first
- [targeting-prevents-withdrawal](bugs/targeting-prevents-withdrawal.md): With 2 KB of targeting, no release could be created or withdrawn
- [temporary-clusters-leave-counters](bugs/temporary-clusters-leave-counters.md): Temporary clusters left counter files in /dev/shm
- [tensor-order-differs-from-simulation](bugs/tensor-order-differs-from-simulation.md): A model's tensors were sorted in simulation, and shuffled on devices
- [three-sums-of-one-model](bugs/three-sums-of-one-model.md): Three secure sums of one model isolated a device
- [tied-embeddings-diverge](bugs/tied-embeddings-diverge.md): A model with both names of a tied embedding hardly learned in a private or secure job
- [tied-lora-breaks-private-job](bugs/tied-lora-breaks-private-job.md): LoRA with `ensure_weight_tying` learned a quarter as much in a private job
- [timeout-discards-supervisor-cancellation](bugs/timeout-discards-supervisor-cancellation.md): A coordinator never restarts etcd, or never stops, if a call times out at that moment
- [tiny-locale-pauses-healthy-job](bugs/tiny-locale-pauses-healthy-job.md): A locale with a few reports makes the guard pause a healthy job
- [trained-model-gets-coarse-first-copy](bugs/trained-model-gets-coarse-first-copy.md): A trained version 0 was taken for a random one, and rounded coarsely
- [trained-tensor-freezes](bugs/trained-tensor-freezes.md): A trained tensor became frozen once a value resembled a mask
- [trainer-reads-secure-sum](bugs/trainer-reads-secure-sum.md): A trainer computed one device's metric in a secure job
- [trainer-verify-fails-private-versions](bugs/trainer-verify-fails-private-versions.md): `verify` by a trainer reported a private job's intact versions as failed
- [training-thread-retains-model](bugs/training-thread-retains-model.md): The training thread sometimes kept a fourth copy of the model
- [truncated-blobs-pass-node-wait](bugs/truncated-blobs-pass-node-wait.md): A coordinator that started with empty blob files was ready
- [truncated-leader-database-prevents-rejoin](bugs/truncated-leader-database-prevents-rejoin.md): No coordinator could rejoin while etcd's leader had a truncated database
- [truncated-update-is-not-aborted](bugs/truncated-update-is-not-aborted.md): A truncated update of 0.5.0 did not abort its assignment
- [two-members-cannot-outvote-damage](bugs/two-members-cannot-outvote-damage.md): With two coordinators, a damaged key or record of the state could be read
- [two-of-five-members-confirm-damage](bugs/two-of-five-members-confirm-damage.md): Two of five etcd members confirmed each other's damage
- [two-sums-of-one-model](bugs/two-sums-of-one-model.md): Two secure sums of one model isolated a device
- [unassigned-members-have-no-lease](bugs/unassigned-members-have-no-lease.md): Rounds were abandoned while one aggregator could not load their base model
- [undone-rollback-raises-private-rate](bugs/undone-rollback-raises-private-rate.md): An undone rollback to version 0 gave an unfrozen pretrained tensor the full rate
- [unmeasured-version-is-named-last-good](bugs/unmeasured-version-is-named-last-good.md): A version that the harmed locale never measured is named as the last good one
- [unreachable-aggregator-abandons-round](bugs/unreachable-aggregator-abandons-round.md): A round was abandoned after 6 s if devices could not reach one aggregator
- [unreachable-aggregator-is-never-detected](bugs/unreachable-aggregator-is-never-detected.md): An aggregator that devices could not reach was never set aside, and no round published
- [unreachable-aggregator-needs-two-redirects](bugs/unreachable-aggregator-needs-two-redirects.md): An aggregator that devices could not reach cost each of them three timeouts
- [unreachable-initial-model-hides-flags](bugs/unreachable-initial-model-hides-flags.md): An unreachable version 0 hid the flags of its job
- [unreachable-replica-stalls-job](bugs/unreachable-replica-stalls-job.md): One aggregator that no peer reached stopped a job that needed a replica in its domain
- [unreadable-guard-reference-stops-checks](bugs/unreadable-guard-reference-stops-checks.md): One unreadable reference model stopped every check of the guard
- [unreadable-job-erases-round-keys](bugs/unreadable-job-erases-round-keys.md): A coordinator that could not decode a secure job erased the open round's keys
- [unreadable-job-loses-its-route-and-source](bugs/unreadable-job-loses-its-route-and-source.md): A job with an unreadable record loses its route, and the ID of its source
- [unreadable-release-object-is-never-repaired](bugs/unreadable-release-object-is-never-repaired.md): An aggregator never repaired a release's object that the store could not read
- [unready-leader-moves-no-job](bugs/unready-leader-moves-no-job.md): While the cluster's leader was catching up, a failed coordinator's jobs got no new leader
- [unrelated-lost-model-blocks-withdrawal](bugs/unrelated-lost-model-blocks-withdrawal.md): An unrelated job's lost model prevents a withdrawal while a coordinator is down
- [unrelated-lost-page-withdraws-release](bugs/unrelated-lost-page-withdraws-release.md): An unrelated job's lost page left a restored job without a released model
- [untrained-job-stalls-after-rollback](bugs/untrained-job-stalls-after-rollback.md): A job that started untrained nearly stopped learning after an upgrade, a restore or a rollback
- [unusable-devices-poll-constantly](bugs/unusable-devices-poll-constantly.md): Devices that no job could use checked in every 0.27 s
- [update-config-resets-non-finite-value](bugs/update-config-resets-non-finite-value.md): `update_config` with infinity or NaN reset the setting
- [update-unsets-fine-tune](bugs/update-unsets-fine-tune.md): `job update` removed a private job's required `fine_tune`
- [upgrade-blocks-secure-average](bugs/upgrade-blocks-secure-average.md): The upgrade blocked a secure job with a fixed clip norm
- [upgrade-disables-guard](bugs/upgrade-disables-guard.md): A rolling upgrade turned the regression guard off
- [upgrade-keeps-reused-number](bugs/upgrade-keeps-reused-number.md): The upgrade left a phone with a wrong model under a number that 0.6.0 had reused
- [upgrade-rejects-updates-with-controls](bugs/upgrade-rejects-updates-with-controls.md): After the upgrade, a job with control variates rejected every honest update of one round
- [upgraded-job-differs-from-request](bugs/upgraded-job-differs-from-request.md): An upgraded job no longer equals the request that created it
- [upgraded-private-job-divides-mean-by-slices](bugs/upgraded-private-job-divides-mean-by-slices.md): A private secure job from 0.5.0 divides its mean by `slice_count`
- [upgraded-secure-job-rounds-statistics](bugs/upgraded-secure-job-rounds-statistics.md): An upgraded secure job published wrong batch-norm variances
- [upgraded-withdrawal-discards-previous-release](bugs/upgraded-withdrawal-discards-previous-release.md): After the upgrade, a withdrawal also withdraws the previous release
- [uploaded-model-loses-flag](bugs/uploaded-model-loses-flag.md): An uploaded copy of a flagged model loses its flag when the original job is deleted
- [valid-http-request-is-refused](bugs/valid-http-request-is-refused.md): A gzip body with two members and a 12 KB header were refused
- [value-powers-make-bigram-diverge](bugs/value-powers-make-bigram-diverge.md): The second moment per value made a random bigram model diverge
- [value-type-reveals-device-data](bugs/value-type-reveals-device-data.md): A query of another value type revealed whether a device has values
- [verify-confuses-damage-and-outage](bugs/verify-confuses-damage-and-outage.md): `verify` took a damaged archive for a pruned one, and an outage for a failed version
- [verify-fails-archived-restore](bugs/verify-fails-archived-restore.md): `verify` failed an intact restored job whose earlier manifests were archived
- [verify-fails-during-archive](bugs/verify-fails-during-archive.md): `verify` reported a version as failed if `job archive` ran meanwhile
- [verify-ignores-damaged-parent](bugs/verify-ignores-damaged-parent.md): `verify --version N --archive` took a damaged parent model for a pruned one
- [version-page-with-gap](bugs/version-page-with-gap.md): A page of version records could be stored with a gap
- [viewer-reads-direction-class](bugs/viewer-reads-direction-class.md): A viewer reads each pseudonym's direction class
- [vocabulary-remaps-wrong-tensors](bugs/vocabulary-remaps-wrong-tensors.md): The default choice of a vocabulary's tensors permuted features, and skipped a padded embedding
- [volume-reverted-within-one-counter-interval](bugs/volume-reverted-within-one-counter-interval.md): A volume that was reverted by less than half a second was trusted
- [waiting-job-holds-shared-devices](bugs/waiting-job-holds-shared-devices.md): A job that could not continue held another job's devices
- [wall-clock-orders-releases](bugs/wall-clock-orders-releases.md): A wrong wall clock keeps a successor job's release from every phone
- [webhook-omits-skipped-withdrawal](bugs/webhook-omits-skipped-withdrawal.md): The webhook omitted the releases that a withdrawal skips
- [weight-drift-isolates-device](bugs/weight-drift-isolates-device.md): A small change of the dropout weights let a second sum isolate a device
- [weight-quorum-abandons-a-full-round](bugs/weight-quorum-abandons-a-full-round.md): A fault-free round with its quorum of updates is abandoned for its weight
- [wide-metric-range-gives-wrong-mean](bugs/wide-metric-range-gives-wrong-mean.md): A wide metric range gives a wrong mean
- [widened-route-serves-other-language](bugs/widened-route-serves-other-language.md): Widening a routed job's training gives further phones its old release
- [withdrawal-ends-other-audiences](bugs/withdrawal-ends-other-audiences.md): A withdrawal also withdraws another audience's flagged release
- [withdrawal-forgets-passed-gate](bugs/withdrawal-forgets-passed-gate.md): Withdrawals forget that the full release passed a gate
- [withdrawal-is-reported-as-creation](bugs/withdrawal-is-reported-as-creation.md): After an upgrade, a withdrawal sends `release.created`
- [withdrawal-is-unsigned](bugs/withdrawal-is-unsigned.md): An app that pins the release key cannot follow the first withdrawal after an upgrade
- [withdrawal-misses-flag](bugs/withdrawal-misses-flag.md): A withdrawal serves a flagged copy, or fails, if its search for flags fails
- [withdrawal-misses-stopped-arm](bugs/withdrawal-misses-stopped-arm.md): The withdrawal of a remaining release leaves its model on a stopped arm's phones
- [withdrawal-moves-undeclared-app-to-flagged-release](bugs/withdrawal-moves-undeclared-app-to-flagged-release.md): A withdrawal moved an app without a locale to another language's flagged release
- [withdrawal-serves-copy-of-unreachable-model](bugs/withdrawal-serves-copy-of-unreachable-model.md): A withdrawal serves a copy of a flagged model that is unreachable
- [withdrawal-serves-flagged-arm](bugs/withdrawal-serves-flagged-arm.md): A withdrawal returned phones to a stopped arm's flagged model
- [withdrawal-serves-flagged-release](bugs/withdrawal-serves-flagged-release.md): A withdrawal returns some apps to a flagged version
- [withdrawal-serves-same-bytes-with-controls](bugs/withdrawal-serves-same-bytes-with-controls.md): A withdrawal serves the withdrawn bytes if one copy has control variates
- [withdrawal-serves-unscored-release](bugs/withdrawal-serves-unscored-release.md): A withdrawal served a gated model to devices that its gate omitted
- [worker-derives-other-manifest](bugs/worker-derives-other-manifest.md): A step in the worker process had another manifest digest
- [worker-runs-updated-modules](bugs/worker-runs-updated-modules.md): A restarted worker could run newer modules than its coordinator
- [wrapped-module-uploads-zero-delta](bugs/wrapped-module-uploads-zero-delta.md): `create_result` uploaded zeros for the renamed tensors of a wrapped module
- [wrong-wall-clock-drops-webhook-events](bugs/wrong-wall-clock-drops-webhook-events.md): A wrong wall clock dropped webhook events without an attempt
- [young-model-accepts-weights](bugs/young-model-accepts-weights.md): A young model accepted the uploaded weights of a new app version
- [zero-accuracy-starts-trained-model-fast](bugs/zero-accuracy-starts-trained-model-fast.md): A trained regression model that reported an accuracy of 0 got the first step of a random one
- [zeroed-log-block-loses-versions](bugs/zeroed-log-block-loses-versions.md): One zeroed block in an etcd log lost published versions
