# Journal

One entry per design decision. An entry names modules and figures as they were when it was written.

## Rounds and selection

- [selection](selection.md): Selection: time slots, then the lowest keyed hashes
- [pace-steering](pace-steering.md): Pace steering: slots that stay valid, and a period from measured supply
- [invite-ahead](invite-ahead.md): Inviting ahead: a queue of stored cohorts, and reports in memory
- [close-rule](close-rule.md): Closing a round, and growing the cohort
- [time-budget](time-budget.md): A time budget from ready reports
- [unplanned-devices](unplanned-devices.md): Waiting for devices that follow no plan
- [round-gap](round-gap.md): Between two rounds: overlap every step, and let etcd confirm
- [publication](publication.md): The fixed time of a round: from its close to the next round's first assignment
- [multi-job-check-in](multi-job-check-in.md): One check-in for several jobs, and what check-ins cost
- [targeting](targeting.md): Targeting, arms and source versions

## Aggregation and transfers

- [exact-accumulation](exact-accumulation.md): Exact accumulation: int64 fixed point with a linear checksum
- [checkpoints](checkpoints.md): Checkpoints: replicate the running sum to memory, then commit its digest
- [tensor-roles](tensor-roles.md): Tensor roles
- [encodings](encodings.md): Transfer encodings
- [sampling](sampling.md): Uploads of sampled rows, sized to the link
- [difference-downloads](difference-downloads.md): Difference downloads: previews, three variants of a coarse copy, and no chain
- [first-downloads](first-downloads.md): Coarse copies of a random version 0, a faster encoder, and the guard on coarse copies
- [upload-retries](upload-retries.md): Retried and concurrent uploads, and invalid metric values
- [outliers](outliers.md): Rejecting the updates of faulty devices
- [broken-builds](broken-builds.md): A broken build on most devices: outlier limits, and the guard by app version

## Learning

- [dropout-correction](dropout-correction.md): Dropout correction without informative declarations
- [measured-weights](measured-weights.md): Weights from measurements
- [heavy-writers](heavy-writers.md): Heavy writers and near ties
- [direction-classes](direction-classes.md): Groups by the direction of a delta
- [target-mix](target-mix.md): The target mix: a bounded boost for small locales
- [cold-start](cold-start.md): The first rounds of a job
- [drift](drift.md): Drift correction: a step budget and a proximal term
- [server-optimizer](server-optimizer.md): Server optimizer: whitened steps, relative to each tensor
- [adaptive-rate](adaptive-rate.md): A rate that is safe from 3 to 6,000 updates
- [step-size-control](step-size-control.md): Step sizes from the devices' updates
- [preconditioner-choice](preconditioner-choice.md): Shampoo, SOAP, Muon and averaging
- [two-sided-preconditioner](two-sided-preconditioner.md): Why deep models stayed behind, and a two-sided preconditioner
- [fewer-rounds](fewer-rounds.md): Fewer rounds: steps for wide layers, a fast start, and more local steps

## Evaluations and releases

- [evaluation-rounds](evaluation-rounds.md): Evaluation as a round of the training job
- [evaluation-weights](evaluation-weights.md): Whom an evaluation represents
- [releases](releases.md): Releases, gates and the webhook
- [gate-groups](gate-groups.md): A gate for every large group
- [regression-guard](regression-guard.md): The regression guard

## Privacy and security

- [differential-privacy](differential-privacy.md): Differential privacy: correlated noise, capped weights, one contribution per device, with [every run](differential-privacy-arms.tsv)
- [private-weights](private-weights.md): The weights of a private job
- [private-step-sizes](private-step-sizes.md): Step sizes of private jobs
- [privacy-floor](privacy-floor.md): A minimum quorum that the operator token cannot lower
- [disclosure](disclosure.md): Where a private job's data may go
- [secure-aggregation](secure-aggregation.md): Secure aggregation: masks from seeds, held by two pairs
- [secure-encoding](secure-encoding.md): The encoding of secure aggregation: slices, bits and the scale
- [secure-rounds](secure-rounds.md): Secure rounds: when the servers call the key holders
- [key-holders](key-holders.md): Key holders: what they remember, and how they are called
- [secure-aggregation-review](secure-aggregation-review.md): The review of secure aggregation: findings, and what is left
- [access-control](access-control.md): Named operators and the audit log
- [signing-keys](signing-keys.md): Signing keys: their cost and their rotation
- [tls](tls.md): TLS for devices: pyOpenSSL on the socket

## Coordination and storage

- [consensus](consensus.md): Consensus: heartbeats and compare-by-value on etcd, with no leases or watches
- [etcd-membership](etcd-membership.md): Bringing back an etcd member with an empty or old disk
- [coordinator-changes](coordinator-changes.md): Adding, moving and removing coordinators
- [bounded-state](bounded-state.md): Bounded state
- [job-isolation](job-isolation.md): Isolating jobs
- [job-control](job-control.md): Operator commands, integer tensors and device metrics
- [idempotency-keys](idempotency-keys.md): Idempotency keys that identify their command
- [stored-formats](stored-formats.md): Records that can grow
- [retention](retention.md): Retention, version pages, archives and deletion
- [dependencies](dependencies.md): What depends on what
- [disk-space](disk-space.md): Full disks and etcd's space
- [backup-and-restore](backup-and-restore.md): Backup, restore, and the loss of a majority
- [start-up](start-up.md): Start-up after a restart of all nodes

## Server cost and placement

- [data-path](data-path.md): Data path: our own HTTP server on non-blocking sockets
- [request-cost](request-cost.md): Request cost: one timer, no cycles, collections by time
- [server-cpu](server-cpu.md): The cost of each connection, request and byte
- [process-memory](process-memory.md): Process memory: return what a round no longer needs
- [admission](admission.md): Admission: two ready queues, handshakes on threads, thinned slots
- [upload-stalls](upload-stalls.md): The last uploads of a round stalled on idle links
- [placement](placement.md): Placing work by capacity, and setting nodes aside
- [link-pings](link-pings.md): Continuous pings, and prefetches on a full link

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

- [baseline](baseline.md): The baseline
- [benchmarks](benchmarks.md): Benchmarks: what they compare against, and what they found
- [retired-benchmarks](retired-benchmarks.md): Which benchmarks remain beside `production`
- [accuracy-benchmark](accuracy-benchmark.md): The accuracy benchmark: a fair comparison, and each part's gain
- [generality-benchmark](generality-benchmark.md): The generality benchmark
- [production-path](production-path.md): The servers' cost with production traffic
- [main-job](main-job.md): The main job on separate machines, and each remaining second
- [load-and-faults](load-and-faults.md): Slow machines, storms, three jobs and scaling on separate machines
- [large-lstm](large-lstm.md): The 8 MB LSTM on real text, on separate machines

## Checks

- [history-checker](history-checker.md): Checking the promises from a recorded history
- [promise-check](promise-check.md): The independent check of the promises
- [overlap-check](overlap-check.md): Independent check of the overlapped round
- [operations-check](operations-check.md): Independent check of state, storage and upgrades
- [held-out-check](held-out-check.md): The held-out check of default training
- [real-cluster-checks](real-cluster-checks.md): The new round on real processes: accuracy, released SDKs and the demo
- [stand-in](stand-in.md): A checked history at full size
- [library-review](library-review.md): The code against its libraries and specifications
- [faults-found](faults-found.md): Faults that the checks found
- [ambiguous-input](ambiguous-input.md): Input that was silently misread

## Code and tests

- [package-layout](package-layout.md): The package layout, and a light client
- [shared-harness](shared-harness.md): One harness for tests, benchmarks and experiments
- [test-disk-use](test-disk-use.md): Disk space of the test suite
- [test-threads](test-threads.md): Threads and workers of the test suite

## Bugs

- [decay-of-narrow-tables](bugs/decay-of-narrow-tables.md): The default optimizer amplifies the devices' weight decay where it cannot recognize it
- [descriptor-limit-excludes-devices](bugs/descriptor-limit-excludes-devices.md): At the descriptor limit, held check-ins and spilled uploads exclude invited devices
- [distant-key-holder-is-omitted](bugs/distant-key-holder-is-omitted.md): A key holder with a long round trip joined no round, so another holder's crash lost the round
- [fault-test-stalls-on-busy-cores](bugs/fault-test-stalls-on-busy-cores.md): The fault test's seed 9415 publishes nothing for too long on busy cores
- [generality-hides-misses](bugs/generality-hides-misses.md): The generality benchmark exited with 0 on a miss, and left some misses out
- [node-without-progress-keeps-work](bugs/node-without-progress-keeps-work.md): A node that sends heartbeats keeps its shards or the leadership although it cannot do that work
- [optimizer-damages-pretrained-model](bugs/optimizer-damages-pretrained-model.md): The default optimizer erased pretrained values that devices hardly changed
- [prolific-minority-counts-too-little](bugs/prolific-minority-counts-too-little.md): Heavy writers counted too little although direction classes found them
- [returning-node-ends-round-early](bugs/returning-node-ends-round-early.md): A node that had missed an outage advanced the cluster clock, which ended the open round
- [rolling-restart-abandons-round](bugs/rolling-restart-abandons-round.md): A rolling restart abandoned the open round if one of its shards had no report yet
- [slow-minority-is-never-counted](bugs/slow-minority-is-never-counted.md): A slow group of under 5% of the phones was never counted
- [slow-uploads-crash-aggregators](bugs/slow-uploads-crash-aggregators.md): An aggregator without a free descriptor exited when it read the network counters
- [storage-wait-loses-private-round](bugs/storage-wait-loses-private-round.md): A sealed round that waited for storage was lost when its aggregators restarted in turn
- [storage-wait-uses-up-fetch-timeout](bugs/storage-wait-uses-up-fetch-timeout.md): After a long wait for storage, one failed fetch abandoned the round
- [upgraded-job-differs-from-request](bugs/upgraded-job-differs-from-request.md): An upgraded job no longer equals the request that created it
