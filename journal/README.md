# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time; [the manual](../docs/README.md) describes the present. [`bugs/`](bugs) has one file for each bug, named by its id.

## Consensus and epochs

- [Comparing the fixed protocols on 31 hosts](protocol-comparison.md)
- [The view change of the stable-leader protocols](view-change.md)
- [Timeouts and failed leaders](consensus-timeouts.md)
- [When votes are verified](vote-verification.md)
- [Removing the hop through the leader](leaderless.md)
- [Distant lanes under `leaderless`](distant-lanes.md)
- [Early receipts](early-receipts.md)
- [Latency with ten members down](bare-quorum.md)
- [Ending an epoch with a closing cut](epoch-handover.md)
- [Banks, nodes and committees](membership.md)
- [Liveness against Byzantine leaders](byzantine-liveness.md)
- [One monitor for leaders](leader-monitor.md)
- [Correct leaders that were barred](false-accusations.md)
- [Ledger time under wrong clocks](ledger-time.md)
- [Why a receipt's time has no bound (K11, B115)](receipt-time-bound.md)
- [An idle cluster](idle.md)
- [The sum of the waits](waits.md)
- [The tick: one frame for each peer](tick.md)
- [Rejected: our own vector kernels for signatures, hashes and shards](simd.md)
- [The orderer and the executor](orderer-and-executor.md)

## The learner

- [A latency model with a bandit over its error](learner-model.md)
- [Choosing the replication mode and `leaderless`](learner-arms.md)
- [Choosing `coded`, and one estimator instead of the rules](learner-estimator.md)
- [Replay and one residual](learner-replay.md)
- [Reports that ten liars cannot use](learner-poisoning.md)

## Lanes and replication

- [One admission controller](admission.md)
- [Forwarding by lag](forwarding.md)
- [Max-min fair grants for forwards](forward-grants.md)
- [Fewer bytes in batches and acks](batch-bytes.md)
- [Lane credit, and why a burst and an outage were slow](lane-credit.md)
- [Flow control, forwarding and fetching](lane-flow-control.md)
- [Who verifies a batch, and how acks travel](lane-verification.md)
- [Late lanes under `leaderless`](late-lanes.md)
- [Flooding members](flood-defence.md)
- [Erasure coding on the links](erasure-coding.md)
- [Coded replication](coded-replication.md)
- [Formats of coded replication](coded-formats.md)
- [Coded lanes and their view change](coded-lanes.md)
- [The CPU cost of coded replication](coded-capacity.md)
- [Review of coded custody, the estimator and catch-up](coded-review.md)
- [Votes on availability, and announcements](ten-liars.md)
- [Bundles](bundles.md)

## Links

- [The transport between replicas](transport.md)
- [Rate control on the links](transport-congestion.md)
- [Congestion collapse on separate machines](congestion-collapse.md)
- [Packets, waits and threads of the links](link-packets.md)
- [Path MTU discovery, and `quic` as the default](path-mtu.md)
- [Names, address families and backoff](dialing.md)
- [Outages and shallow buffers](bursts-and-outages.md)

## Ledger and payments

- [Ledger tables that never stall the core thread](ledger-tables.md)
- [The cost of execution](execution-cost.md)
- [Request ids for processes that share a key](request-ids.md)
- [Dated references](dated-references.md)
- [References on disk](reference-store.md)
- [The result of a repeat](repeats.md)
- [Returns and the currency](returns.md)
- [Two-phase payments](two-phase-payments.md)
- [The settlement agent, the calendar, alerts and the directory](liquidity.md)
- [Delivering remittances](remittances.md)
- [Encrypted remittances](encrypted-remittances.md)
- [Paying a file exactly once](payment-files.md)
- [Immutable payment files](immutable-payment-files.md)
- [ISO 20022](iso-20022.md)
- [A gateway without state](gateway.md)
- [Unsafe defaults](unsafe-defaults.md)
- [Final negative answers](final-negative-statuses.md)
- [Proving that a statement is complete](statements.md)
- [Statements that outlive their author](stale-statements.md)
- [Feeds that prove their completeness](feed-proofs.md)
- [Feeds as streams](feed-streams.md)
- [Records for a whole lifetime](record-store.md)
- [Pushed resolutions](pushed-resolutions.md)

## Clients

- [The worst gap between the client interfaces](client-interfaces.md)
- [Packets at the client port](client-datagrams.md)
- [The client port with 400,000 terminals](client-port.md)
- [Client failover](client-failover.md)
- [Hedging and moving by measured latency](client-hedging.md)
- [Client retries](client-retries.md)
- [One selector and one retry budget](replica-selector.md)
- [Stale answers and stale writes](stale-answers.md)
- [Unverified answers](unverified-answers.md)
- [The HTTP API](http-api.md)
- [What a message costs a gateway](gateway-cost.md)
- [Moving load away from a dominant bank and a stalling disk](lasting-redirects.md)

## Storage, history and recovery

- [The log's write path](storage-write-path.md)
- [Telling a torn tail from damage](storage-recovery.md)
- [Indexes of the history](storage-indexes.md)
- [History in segment files](segment-files.md)
- [Incremental snapshots](incremental-snapshots.md)
- [One agreed retention replaces custody and partial replication](agreed-retention.md)
- [The archive as a process](archive-process.md)
- [Which catch-up paths are needed](catch-up-paths.md)
- [One scheduler for all fetches](fetch-scheduler.md)
- [State transfer over slow links](slow-state-transfer.md)
- [Members that return during a burst](returning-members.md)
- [Replayed messages](replayed-messages.md)
- [Review of the fixes for a faulty set that moves](moving-faults-review.md)
- [What health means](health.md)
- [Writing history once](history-written-once.md)
- [Overlapping the log's syncs](concurrent-syncs.md)
- [Equal snapshot heights on unequal disks](snapshot-ranks.md)

## Keys and upgrades

- [Key changes](key-changes.md)
- [Catch-up and handover across a key change](retired-keys.md)
- [Keys in a PKCS#11 token](token-keys.md)
- [A handover that is not in the product](unfinished-handover.md)
- [Upgrades](upgrades.md)
- [The last block of an earlier release](upgrade-boundary.md)
- [The upgrade to version 5](upgrade-from-votes.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [Rules version 6](rules-version-6.md)
- [Converting the history of disk formats 1 to 4](history-conversion.md)
- [Guarding the upgrade to 0.7.0](upgrade-guards.md)
- [Checking the redesign's recorded histories](history-check-0.7.0.md)

## The process

- [The driver: threads, wakeups and signature groups](driver.md)
- [A memory reserve for the burst](memory-reserve.md)
- [Stops, connections and memory of the HTTP API](running-as-a-service.md)
- [One timeline for the page, the console and the report](timeline.md)
- [What the code assumed of its dependencies](library-assumptions.md)

## Testing

- [The simulator: what it checks, and whether it can fail](simulator.md)
- [Calibrating the simulated hosts](simulator-calibration.md)
- [Encoding messages in the simulator](simulator-encoding.md)
- [The real storage code in the simulator](simulated-storage.md)
- [An adversary for the simulator](adversary.md)
- [A thief that acts ahead of time](thief.md)
- [Model checking](model-checking.md)
- [Can the tests fail?](deliberate-bugs.md)
- [Checking a history that is spread over hosts](history-check.md)
- [The independent check](independent-check.md)
- [Running real processes](lab-processes.md)
- [Review of the protocols, the switch and the lanes](review.md)
- [Tests that could not see a bug](weakened-tests.md)

## Measurements

- [The baseline](baseline.md)
- [Capacity on separate hosts](capacity.md)
- [Latency below capacity](latency.md)
- [The first complete runs of the redesigned data path](market-close.md)
- [Overload, outages and catch-up with real processes](overload-and-recovery.md)
- [31 replicas and the load on one machine](single-machine.md)
- [The trace of stages](stage-trace.md)
- [Figures published before lane credit](earlier-figures.md)
- [The figures of release 0.1.0](release-0.1.0-figures.md)
- [The figures of release 0.3.0](release-0.3.0-figures.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [The cost of release 0.5.0](cost-of-0.5.0.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.0.md)
- [Where the time goes](where-the-time-goes.md)
- [Release 0.5.0 on separate hosts](hosts-0.5.0.md)
- [The new data path on 31 hosts](hosts-0.7.0.md)
- [A build profile for measuring](build-times.md)

## Replaced designs

- [Partial replication and send windows](partial-replication.md)
- [Custody of partially replicated payloads](payload-custody.md)
- [Payloads that were never regained](payload-repair.md)
- [Keeping the archive complete](archive-and-scrub.md)
- [Payment references](payment-references.md)
- [One rule for reruns of a payment file](payment-file-reruns.md)
