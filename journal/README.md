# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes
the product as it was then, and a later one may replace its design. The [manual](../README.md#documentation) describes the present.
[`bugs/`](bugs/README.md) has one file for each bug: who found it, its cause, its fix and its test.

| Topic | Entries |
|---|---|
| Leases | [lease-design](lease-design.md), [lease-timing](lease-timing.md), [renewal-interval](renewal-interval.md), [per-robot-signatures](per-robot-signatures.md), [signature-choice](signature-choice.md), [signature-suites](signature-suites.md), [delegated-keys](delegated-keys.md), [lease-update-size](lease-update-size.md), [certificate-multicast](certificate-multicast.md), [epoch-preview](epoch-preview.md), [site-versions](site-versions.md), [header-changes](header-changes.md) |
| Decisions and consensus | [consensus-engine](consensus-engine.md), [decision-ordering](decision-ordering.md), [proposals](proposals.md), [backpressure](backpressure.md), [burst-throughput](burst-throughput.md), [overload](overload.md), [receipt-batches](receipt-batches.md), [bulk-enrolment](bulk-enrolment.md), [slow-links](slow-links.md), [verified-reads](verified-reads.md), [rules-versions](rules-versions.md), [block-times](block-times.md), [end-times](end-times.md), [limited-keys](limited-keys.md) |
| Replicas and storage | [replica-threads](replica-threads.md), [blocked-ledger](blocked-ledger.md), [replica-recovery](replica-recovery.md), [block-log](block-log.md), [durable-votes](durable-votes.md), [block-cost](block-cost.md), [database-damage](database-damage.md), [replaced-keys](replaced-keys.md), [maintenance-under-load](maintenance-under-load.md), [pruning](pruning.md) |
| Feeds | [gateway-feed](gateway-feed.md), [grant-downloads](grant-downloads.md), [prefetched-keys](prefetched-keys.md), [feed-policy](feed-policy.md), [feed-scale](feed-scale.md), [pending-notices](pending-notices.md), [feed-violations](feed-violations.md), [key-rotation](key-rotation.md), [feed-datagrams](feed-datagrams.md), [feed-repair](feed-repair.md), [fragment-retry](fragment-retry.md), [feed-budgets](feed-budgets.md), [feed-states](feed-states.md), [feed-filters](feed-filters.md), [standby-feeds](standby-feeds.md), [gateway-keys](gateway-keys.md) |
| Gateways | [gateway-io](gateway-io.md), [flat-memory](flat-memory.md), [gateway-signer-choice](gateway-signer-choice.md), [gateway-sessions](gateway-sessions.md), [gateway-session-cost](gateway-session-cost.md), [mailboxes](mailboxes.md), [mailbox-cost](mailbox-cost.md), [stalled-gateway](stalled-gateway.md), [gateway-choice](gateway-choice.md), [reply-source-address](reply-source-address.md), [derived-caches](derived-caches.md), [report-access](report-access.md), [contact-copies](contact-copies.md), [gateway-syncs](gateway-syncs.md), [gateway-throughput](gateway-throughput.md), [gateway-overload](gateway-overload.md), [gateway-faults](gateway-faults.md), [one-download-path](one-download-path.md), [contact-segments](contact-segments.md) |
| Radio and peers | [radio-protocol](radio-protocol.md), [radio-loss-repair](radio-loss-repair.md), [peer-protocol](peer-protocol.md), [relay](relay.md), [airtime-budget](airtime-budget.md), [revocation-hints](revocation-hints.md), [radio-redesign](radio-redesign.md), [congestion-feedback](congestion-feedback.md), [renewal-phases](renewal-phases.md), [roaming-margin](roaming-margin.md), [certificate-from-neighbour](certificate-from-neighbour.md), [robot-cost](robot-cost.md), [sync-exchange](sync-exchange.md), [boot-cost](boot-cost.md), [grant-table](grant-table.md), [cheaper-proofs](cheaper-proofs.md), [admission](admission.md), [fault-backlog](fault-backlog.md) |
| Agent | [robot-agent](robot-agent.md), [surroundings](surroundings.md), [detections](detections.md), [cold-detection-call](cold-detection-call.md), [pose-clock](pose-clock.md), [vehicle-proxy](vehicle-proxy.md), [holder-challenge](holder-challenge.md), [zone-names](zone-names.md), [join-tokens](join-tokens.md), [following-changes](following-changes.md), [host-name-resolution](host-name-resolution.md), [remote-settings](remote-settings.md) |
| Operator tools | [selection-and-submission](selection-and-submission.md), [id-lists](id-lists.md), [floor-plan](floor-plan.md), [resending-changes](resending-changes.md), [guarded-resend](guarded-resend.md), [robot-facts](robot-facts.md), [cell-commands](cell-commands.md), [cell-moves](cell-moves.md), [cell-switch](cell-switch.md), [operator-files](operator-files.md), [console](console.md), [cell-console](cell-console.md), [console-truthful-state](console-truthful-state.md), [console-intent](console-intent.md), [console-present-state](console-present-state.md), [shared-console](shared-console.md), [console-sessions](console-sessions.md), [audit-search](audit-search.md), [exposure](exposure.md), [diagnosis](diagnosis.md), [robot-metrics](robot-metrics.md), [past-states](past-states.md), [audit-stream](audit-stream.md), [console-search](console-search.md) |
| Deployment and backups | [installation](installation.md), [monitoring-access](monitoring-access.md), [site-policy](site-policy.md), [ros2-inputs](ros2-inputs.md), [deployment-file](deployment-file.md), [cell-deployment](cell-deployment.md), [cell-clocks](cell-clocks.md), [upgrade-order](upgrade-order.md), [audit-and-backup](audit-and-backup.md), [exact-restore](exact-restore.md), [small-backups](small-backups.md), [restoring-revocations](restoring-revocations.md), [manual](manual.md) |
| Test tools | [simulator](simulator.md), [simulated-planner](simulated-planner.md), [virtual-time](virtual-time.md), [network-emulation](network-emulation.md), [fault-injection](fault-injection.md), [checker](checker.md), [deterministic-simulation](deterministic-simulation.md), [model-coverage](model-coverage.md), [fuzzing-transfers](fuzzing-transfers.md), [ci-queue](ci-queue.md) |
| Measurements | [baseline](baseline.md), [earlier-figures](earlier-figures.md), [release-comparison](release-comparison.md), [release-measurements](release-measurements.md), [cost-of-fixes](cost-of-fixes.md), [scale](scale.md), [scale-rehearsals](scale-rehearsals.md), [stall-at-scale](stall-at-scale.md), [stall-traffic](stall-traffic.md), [million-robots](million-robots.md), [where the time goes](where-the-time-goes.md), [stall-downloads](stall-downloads.md) |
| Checks by models that did not write the code | [promise-check](promise-check.md), [combined-faults](combined-faults.md), [promise-check-cells](promise-check-cells.md), [final-checks](final-checks.md), [testing-of-fixes](testing-of-fixes.md), [changed-tests](changed-tests.md), [reproductions](reproductions.md), [stated-limits](stated-limits.md), [fault-tests](fault-tests.md), [code-review](code-review.md), [waits-and-retries](waits-and-retries.md), [layout-review](layout-review.md), [second-reading](second-reading.md), [second-reading-backups](second-reading-backups.md), [second-reading-block-log](second-reading-block-log.md), [second-reading-decision-path](second-reading-decision-path.md), [second-reading-feeds](second-reading-feeds.md), [second-reading-key-exchange](second-reading-key-exchange.md), [second-reading-key-proofs](second-reading-key-proofs.md), [second-reading-radio](second-reading-radio.md), [second-reading-last-changes](second-reading-last-changes.md), [second-reading-threat-model](second-reading-threat-model.md) |
