# Bugs

`journal/index_bugs.py` writes this page. Each file starts with its title and the item
`- **Status:**`, whose first words are one of the headings below. A bug is obsolete once the
mechanism or the release that had it is gone.

## Open (6)

- [A revocation during a burst on slow links takes over 3 s](burst-delays-revocation-on-slow-links.md)
- [An empty replica cannot rejoin beside two that withhold votes](empty-replica-cannot-rejoin-beside-two-faulty.md)
- [Hundreds of commands at once exceed their timeout](parallel-revocations-exceed-timeout.md)
- [A revocation's deadline excludes its wait behind a committing backlog](revocation-deadline-excludes-backlog.md)
- [A site's move to another cell ends the pauses of its retired vehicles](site-move-ends-retired-pauses.md)
- [A small site rarely needs 1.5 s to recover from a stall](small-site-recovers-late.md)

## Partly fixed (9)

- [A site that boots without pair keys is slow](boot-without-pair-keys-slows-robots.md)
- [An epoch change ends leases on a tenth of the radio](epoch-change-ends-leases-on-a-full-radio.md)
- [A gateway that introduces false peers limits robots until they leave it](false-introductions-limit-robots.md)
- [A fault on a tenth of the radio causes an overload that outlasts it](fault-on-a-tenth-causes-overload.md)
- [A host on the network can end leases and trust early](forged-notices-end-trust.md)
- [A narrow downlink ends all leases for good](narrow-downlink-ends-all-leases.md)
- [An overloaded radio ends leases](radio-overload-ends-leases.md)
- [A short router queue makes renewals miss P5](short-uplink-queue-delays-renewals.md)
- [A robot matches no detection while its clock slews fast](slew-ends-matches.md)

## Fixed (442)

- [Switched-off robots used up all key exchanges](absent-robots-starve-key-exchange.md)
- [Robots on a gateway that `operator.toml` lacked counted as silent](added-gateway-makes-robots-silent-for-operator.md)
- [Neighbours missed an admission that followed many label changes](admission-unseen-after-label-changes.md)
- [The comparison with real agents used different contacts](agent-comparison-used-different-contacts.md)
- [An agent that started without a quorum said `starting` without end](agent-started-without-quorum-says-starting.md)
- [After `rules activate`, the alerts count replicas of 0.3.0 that follow no block](alerts-count-outdated-replicas.md)
- [`robot approve` counts a robot that the token has already enrolled a second time](approve-counts-enrolled-robot-twice.md)
- [`robot approve` counts a released robot a second time](approve-counts-released-robot-twice.md)
- [`decision approve` calls a proposal ready that the cluster refuses](approve-counts-unusable-approvals.md)
- [`robot approve` enrolled unnamed robots although too many waited](approve-exceeds-token-count-guard.md)
- [`decision approve` refuses a valid addition of an operator after another addition](approve-refuses-second-addition.md)
- [The audit log's repair appends the same entries without end](audit-repair-repeats-after-header-damage.md)
- [An audit search returns the decisions of another robot or operator](audit-search-mixes-letter-case.md)
- [The command that `backup diff` prints revokes no robot, or another one](backup-diff-command-fails.md)
- [`backup diff` does not repeat the limits of keys](backup-diff-omits-key-limits.md)
- [A backup without a quorum reports an unknown outcome](backup-exits-4.md)
- [A backup failed on a link of 2 Mbit/s](backup-fails-on-slow-link.md)
- [A backup replaces a file with decisions that it lacks](backup-overwrites-longer-backup.md)
- [`backup create` reports an unknown outcome although it changes nothing](backup-reports-unknown-outcome.md)
- [The printed end of a backup is its last author's clock](backup-time-hides-later-revocation.md)
- [A backward step of over 2 s revives earlier leases](backward-step-revives-leases.md)
- [A backward step of all replicas' clocks slows robots for three times its length](backward-step-triples-slowdown.md)
- [A benchmark could hide a violation](benchmark-repeats-run-with-violation.md)
- [`--block-unknown` blocks the words of titles and notes, and later notes then revoke robots](block-unknown-blocks-note-words.md)
- [`revoke --block-unknown` succeeded while the robot enrolled](block-unknown-succeeds-while-robot-enrols.md)
- [A disk that blocks for 3 s stops attestations](blocked-disk-stops-attestations.md)
- [A replica with a blocked log did not exit after a fatal error](blocked-log-prevents-fatal-exit.md)
- [Blocking a word reported success for a robot that stayed trusted](blocked-word-hides-trusted-robot.md)
- [A capitalized ID makes a list revoke excluded robots and omit listed ones](capitalized-id-disables-sections.md)
- [A challenge waits for longer than its 3 s](challenge-exceeds-its-timeout.md)
- [A greeting dropped numeric IDs](chat-message-drops-numeric-ids.md)
- [A CI step passed without running](ci-passes-without-slow-links.md)
- [CI ran no upgrade, and no full load in real time](ci-runs-no-upgrade.md)
- [After a key rotation, a client on a slow link could acknowledge nothing](client-never-learns-epochs-on-slow-link.md)
- [A forward step of the monotonic clock ended trust in a robot for good](clock-error-keeps-robot-distrusted.md)
- [A successful command sometimes ended with SIGABRT](command-aborts-during-exit.md)
- [Commands gave an agent's next step for a proxied vehicle](commands-advise-agent-for-proxied-vehicle.md)
- [Without a quorum, a number in a comment makes a list revoke its excluded robots](comment-disables-unverified-sections.md)
- [Parallel commands from one host use up its connections](connection-limit-starves-parallel-revocations.md)
- [The console's API acknowledges a change whose content is empty or misspelt](console-acknowledges-empty-change.md)
- [An approval during a loss of quorum never showed its outcome](console-approval-outcome-unresolved.md)
- [The console enrolled robots that the operator had not seen](console-approves-unseen-robots.md)
- [Back ticked all contacts again](console-contacts-selection-lost.md)
- [The console's copy did not follow what its key can read](console-copy-ignores-read-scope.md)
- [A console revokes a robot after its rejected revocation was discarded](console-corrects-discarded-revocation.md)
- [A revocation that was previewed without a quorum counts another site's robot twice](console-counts-foreign-robot-twice.md)
- [A console gives up an unsaved revocation without an alert](console-drops-unsaved-revocation.md)
- [After a restart, the console denied an applied operation](console-forgets-operation-after-restart.md)
- [A refused approval left the earlier success on the page](console-hides-refused-approval.md)
- [The console deleted a rejected saved revocation without a word](console-hides-rejected-saved-revocation.md)
- [The console says that no gateway answers if one host of a gateway name is down](console-ignores-gateway-behind-shared-name.md)
- [A console with a removed key showed its role and blamed the gateways](console-ignores-removed-key.md)
- [The console ignores an approval right after another](console-ignores-second-approval.md)
- [The console never loaded on a link of 1 Mbit/s](console-never-loads-on-slow-link.md)
- [The console offered another token's file](console-offers-wrong-token-file.md)
- [The console omitted parts of a revocation's result](console-omits-partial-result.md)
- [Rows jumped, and a robot's page contradicted itself](console-pages-jump-and-contradict.md)
- [The console reports no quorum while it reads the registry over a slow link](console-read-causes-false-quorum-alert.md)
- [A shared console readmits a session that the provider has refused](console-readmits-ended-session.md)
- [A preview waited without end, and a failed download blamed the console](console-request-hangs-or-names-wrong-cause.md)
- [A result repeated the preview's "Nothing changes"](console-result-repeats-preview.md)
- [A console sent a revocation after it was discarded](console-sends-discarded-revocation.md)
- [The console showed a lifted revocation as in force](console-shows-lifted-revocation-in-force.md)
- [Four small false reports](console-small-false-reports.md)
- [The console answered 200 for a revocation that it never sent](console-submit-200-unsent-revocation.md)
- [A suggestion in the console did not select its robot](console-suggestion-selects-nothing.md)
- [A responder was told that somebody else must act on a cloned key](console-tells-responder-to-wait.md)
- [The contact list does not say that the suspect's own reports are missing](contacts-hide-gap-in-suspect-reports.md)
- [The contact list does not say that a moved robot's reports are missing](contacts-hide-moved-witness.md)
- [The contact list does not say that a retired robot's reports are missing](contacts-hide-retired-witness.md)
- [The contact list does not say that a revoked robot's reports are missing](contacts-hide-revoked-witness.md)
- [A move discards the robot's unreported contacts](contacts-lost-at-move.md)
- [A suspect's contact leaves the list once it is revoked or moved](contacts-omit-revoked-neighbour.md)
- [The contact list omits the robots that met a suspect outside its registered site](contacts-omit-robots-of-other-site.md)
- [Neighbours beyond 256 are missing from a report that counts as complete](contacts-truncated-without-warning.md)
- [Offline verification accepts a copied lease](copied-lease-passes-offline-verification.md)
- [Robots stay slow for minutes after all replicas' clocks step back](corrected-replica-clocks-slow-robots.md)
- [A correcting decision is sent before its digest is printed](correction-digest-follows-submission.md)
- [Robots that gather at one access point are sometimes slowed](crowded-zone-slows-robots.md)
- [Replicas without peers counted as ready](cut-off-replicas-count-as-ready.md)
- [Damage to a vote from just before a power loss is undetected](damage-before-power-loss-is-undetected.md)
- [A moved robot with a damaged `sites.toml` silently returns to its former site](damaged-site-file-strands-moved-robot.md)
- [An import refuses a decomposed label that fits the limit as it would be stored](decomposed-label-exceeds-size-limit.md)
- [A label in decomposed Unicode makes a cluster's own export invalid](decomposed-label-fails-own-import.md)
- [deploy.yml during an interrupted recovery drops the operators](deploy-during-recovery-drops-operators.md)
- [An agent restarted an interrupted download of the gateway directory](directory-download-never-resumes.md)
- [The gateway directory kept a replaced replica's signature](directory-keeps-replaced-signer.md)
- [Robots behind one address could not download the gateway directory](directory-starved-behind-nat.md)
- [A disabled account keeps a shared console until its token expires](disabled-account-keeps-console.md)
- [`decision discard` succeeded without deleting](discard-reports-success-without-deleting.md)
- [A firewall that admits only the agent's port blocks joins and moves](discovery-ignores-listen-port.md)
- [The disk forecast counts a move to another file system as growth](disk-forecast-counts-move-as-growth.md)
- [A restart ended the low-disk warning](disk-forecast-lost-at-restart.md)
- [One slow link keeps five working replicas from issuing leases](distant-peer-cannot-confirm-clock.md)
- [Ditto marks dropped rows from a revocation](ditto-marks-drop-rows.md)
- [The doctor calls a recovering replica stopped](doctor-calls-recovering-replica-stopped.md)
- [Without a quorum, `doctor` called a running gateway stopped](doctor-calls-running-gateway-stopped.md)
- [`qlease-agent doctor` passes an agent that cannot write its state directory](doctor-hides-agent-storage-error.md)
- [`doctor` passes a configuration whose `monitoring_tls` stops the server](doctor-ignores-monitoring-tls.md)
- [`doctor` stops warning about a removed key's join token once the name is reused](doctor-misses-token-of-replaced-key.md)
- [The doctor passes a site whose published gateway address is dead](doctor-passes-dead-published-gateway.md)
- [`doctor` passed gateways that were listed under the wrong site](doctor-passes-gateway-of-wrong-site.md)
- [A door without a network admitted a robot that had left it](door-admits-passing-robot.md)
- [Text that the list reader dropped changed the selection](dropped-text-changes-selection.md)
- [A gateway's IPv6 record kept a revoked robot at full speed until its lease expired](dual-stack-gateway-defeats-removal-notice.md)
- [An ID that two neighbours showed was trusted](duplicate-id-trusted.md)
- [An earlier admission of one robot holds back a saved revocation of many](earlier-admission-holds-saved-revocation.md)
- [After `rules activate`, a replica of 0.3.0 counts as ready although it follows no block](earlier-replica-counts-as-ready-after-activation.md)
- [An edited export selects no robot and cannot be imported](edited-export-is-refused.md)
- [An empty list of IDs selected a whole site](empty-ids-select-whole-site.md)
- [A resend by a key that has ended denies an applied revocation](ended-key-denies-applied-revocation.md)
- [A robot with an old trust bundle got no lease behind a thin uplink](epoch-history-fills-thin-uplink.md)
- [An event stream that resumes from a bare sequence skips decisions after a recovery](event-stream-bare-sequence-skips-decisions.md)
- [A resumed event stream skipped decisions after a recovery](event-stream-silent-after-recovery.md)
- [`join-token revoke` reported an acknowledged change as not sent](exit-code-5-after-applied-change.md)
- [`robot explain` ignores a fresh report if one host of a gateway name is down](explain-ignores-report-behind-shared-name.md)
- [`robot explain` called another site's robot untrusted](explain-misreads-unreadable-robot.md)
- [`robot explain` names a retirement that changed nothing](explain-names-repeated-retirement.md)
- [`robot explain` did not name an ended admission](explain-omits-ended-admission.md)
- [Moving the robots by export and import makes retired keys usable](export-forgets-retired-keys.md)
- [An export without its key column selects no robot](export-without-key-column-is-refused.md)
- [A paused agent's reports count as covering the pause](exposure-hides-gap-of-paused-agent.md)
- [A list of contacts does not say that the suspect's own reports have a gap](exposure-hides-gap-of-suspect.md)
- [A neighbour that stays listed as approaching is reported as near without end](exposure-lists-departed-neighbour.md)
- [A list of contacts silently omits the site that the suspect has left](exposure-omits-previous-site.md)
- [A frozen gateway moves contacts to the end of its pause](exposure-shifts-contact-after-gateway-pause.md)
- [A failed edit left the old preview signable](failed-edit-leaves-preview-signable.md)
- [A failed `init replica` could not be repeated](failed-init-replica-cannot-be-repeated.md)
- [A failed reload was never repeated](failed-reload-never-retried.md)
- [After a start without a quorum, deploy.yml refuses to continue with an unchanged file](failed-start-blocks-playbook.md)
- [A gateway's failure overloads an access point with 250 robots](failover-overloads-dense-access-point.md)
- [One false public key keeps two robots from trusting each other](false-public-key-is-never-replaced.md)
- [A lying replica fills the uplink with false updates](false-updates-fill-uplink.md)
- [A fast clock makes `decision resend` reverse later trust without asking](fast-clock-hides-later-trust.md)
- [The first row of a table without a header was dropped](first-pasted-row-dropped.md)
- [Forged datagrams get a correct feed suspended](forged-datagrams-suspend-feeds.md)
- [A fourth suspension for volume counts as proof of a fault](fourth-volume-suspension-counts-as-proof.md)
- [A full state directory lost new gateways without a report](full-state-directory-loses-gateways-silently.md)
- [Robots under a heading such as Keep were reinstated](further-section-reinstated.md)
- [A gateway never connected to the successor of a replica that kept running](gateway-keeps-replaced-replica.md)
- [A gateway loses the contact reports that it has not written](gateway-loses-unwritten-contacts.md)
- [A new gateway counted the robots of its predecessor as silent](gateway-replacement-reports-robots-silent.md)
- [A new gateway list made robots distrust each other](gateway-replacement-splits-site.md)
- [Restarting one of two gateways slowed robots that use detections](gateway-restart-ends-matches.md)
- [Restarting one gateway on a thin uplink ends the leases of the other](gateway-restart-fills-uplink.md)
- [A gateway's restart loses its contact reports](gateway-restart-loses-contacts.md)
- [A faulty gateway took over a session at a gateway behind NAT](gateway-takes-over-session-behind-nat.md)
- [A header selects a robot whose ID is a column name](header-selects-robot-with-column-name.md)
- [The console and the monitoring ports have no TLS](http-ports-lack-tls.md)
- [Two hung replicas let a removed key read reports after an uplink outage](hung-replicas-delay-key-removal.md)
- [`robot revoke` takes ID arguments without digits for a note](id-arguments-read-as-note.md)
- [IDs and `--ids-from` together select the robots of either](id-file-widens-id-arguments.md)
- [A suspended replica flooded the uplink on an idle connection](idle-connection-admits-flood.md)
- [Idle connections kept operators from a gateway's reports](idle-connections-starve-gateway-status.md)
- [A contact's end is up to 60 s late after its planner stops calling](idle-planner-prolongs-contact.md)
- [An import called a differing row of a revoked robot unchanged](import-calls-differing-revoked-row-unchanged.md)
- [An import's revocation is not saved if another row changes too](import-does-not-save-revocation.md)
- [An import ignored ends such as `Mar-27`, or beside a 0](import-ignores-abbreviated-ends.md)
- [An import ignored an end under another column name](import-ignores-end-column.md)
- [A Greek question mark in a label makes an export invalid](import-normalizes-label-syntax.md)
- [Several retired rows with keys were imported as active robots](import-of-several-retired-rows-leaves-them-active.md)
- [An import enrolled retired rows as active](import-retired-rows-become-active.md)
- [`decision status` never resolves an inherited decision](inherited-decision-has-unknown-outcome.md)
- [An isolated gateway ended a key 1,000 times too late](isolated-gateway-ends-key-late.md)
- [A gateway that reaches fewer than three replicas gives reports to a removed key](isolated-gateway-keeps-removed-operator.md)
- [Jitter with loss makes renewals miss P5](jitter-with-loss-delays-renewals.md)
- [A longer path with jitter counts as an overload](jittery-long-path-counts-as-overload.md)
- [A robot that was once moved repeats its join request in the wrong site](join-after-move-asks-former-site.md)
- [`join` says that a moved robot waits for an operator](join-after-move-reports-waiting.md)
- [A repeated `join` fails on a full disk, so a start script starts no agent](join-fails-on-full-disk.md)
- [A repeated `join` undoes a recovery on the robot](join-reinstalls-former-cluster.md)
- [`join` called a robot enrolled that nobody had approved](join-reports-unapproved-robot-enrolled.md)
- [A repeated `join` replaces a robot's corrected gateways with the token's](join-restores-replaced-gateways.md)
- [Robots that joined through IPv4 lose their leases when the gateways change to IPv6](joined-robot-cannot-follow-ipv6-gateway.md)
- [One lost ciphertext ended a one-sided contact](key-exchange-deadlock-after-crash.md)
- [Two keys shared their saved decisions](keys-share-pending-directory.md)
- [`decision resend` does not name a reinstatement that a label change follows](label-hides-reversed-reinstatement.md)
- [A label change hides a skipped retirement](label-hides-skipped-retirement.md)
- [Long label text occupied a thread of the console](label-parsing-hangs-console.md)
- [A larger declared error gave full speed outside all zones](large-error-enters-zone.md)
- [`init cluster --backup` writes a genesis file that `init replica` refuses](large-genesis-blocks-recovery.md)
- [An import of thousands of robots ends the leases of their site's running robots](large-import-ends-site-leases.md)
- [A large read keeps a console from learning a key rotation](large-read-defers-epoch-requests.md)
- [A large revocation over a slow link has an unknown outcome](large-revocation-times-out-on-slow-link.md)
- [The largest site did not fit a feed message](largest-site-exceeds-feed-message.md)
- [On a lossy uplink, sharded updates ended a site's leases](late-shard-starts-snapshot-loop.md)
- [One late sync makes a gateway defer a robot's certificates for up to an hour](late-sync-defers-certificates.md)
- [A later end was reported as an immediate removal](later-end-reported-as-removal.md)
- [A list that starts with `Do not revoke:` revokes that section](leading-exclusion-is-revoked.md)
- [A leap second extended a lease by 1 s](leap-second-extends-lease.md)
- [A periodic signal kept a library call from timing out](library-call-hangs-with-timer-signal.md)
- [A neighbour that passes during a short stall of the agent is missing from the contact list](library-drops-contacts-of-agent-stall.md)
- [A forked child hung when it freed the inherited client](library-fork-child-hangs.md)
- [A forked worker keeps the contacts of a freed client](library-fork-child-keeps-contacts.md)
- [The library extends a lease by the slew that occurred while an update was unread](library-misses-slew-of-unread-update.md)
- [A robot that an unidentified neighbour slows is reported as normal](library-never-sends-unidentified-neighbour.md)
- [The library begins a contact again after `end_contact` timed out behind another thread](library-restores-ended-contacts.md)
- [The third check of a cycle never reached the agent](library-third-check-never-sent.md)
- [A lift rejects an admitted robot whose response is slow or overtaken](lift-rejects-delayed-response.md)
- [A lift was reported as a slowed robot](lift-reported-as-slowed.md)
- [A limited key read a robot's history in another site](limited-key-reads-former-site-history.md)
- [A reader of the log can miss a revocation for good](log-follower-reads-older-record.md)
- [Decisions are dated in the future after all replicas' clocks were ahead](log-time-stays-in-the-future.md)
- [A revoked robot that shows a running robot's ID is trusted](lone-impostor-is-trusted.md)
- [After a long outage of a thin uplink, gateways still download several snapshots at once](long-outage-multiplies-snapshots.md)
- [A long round trip counts as an overload, and slows robots](long-round-trip-counts-as-overload.md)
- [If every replica lacks an audit entry, none is ready and backups fail](lost-audit-entry-blocks-backups.md)
- [A cluster that lacks an old audit entry can never replace a replica](lost-audit-entry-blocks-replacement.md)
- [A new or resumed contact delays distrust while one gateway withholds notices](lost-notice-beside-withholding-gateway.md)
- [Two lying proposers delay consecutive heights, and an acknowledgement takes over 3 s](lying-proposer-keeps-its-turn.md)
- [One lying replica keeps a gateway from counting the robots of the site's other gateways](lying-replica-hides-other-gateways-reports.md)
- [One malformed ID hides a check's other neighbours from the contact list](malformed-id-hides-other-contacts.md)
- [`set-map` accepted floors that no pose can be on](map-beyond-range-of-poses.md)
- [A moved robot whose `sites.toml` is missing ignores its copy](missing-site-file-overwrites-copy.md)
- [A mounted key file stopped the replica at the next rotation](mounted-key-file-stops-rotation.md)
- [A note of two lines in another column fails a change](multiline-cell-fails-change.md)
- [A compromised neighbour keeps robots at a gateway that withholds](neighbour-keeps-robot-at-withholding-gateway.md)
- [New directories were not durable](new-directory-never-synced.md)
- [A robot with ten revocations stays revoked after the all-clear of each](ninth-revocation-cannot-be-lifted.md)
- [The output denied that a row with a note selected its robot](note-row-revokes-robot.md)
- [An offline backup counted a directory with a damaged last commit](offline-backup-complete-despite-damaged-commit.md)
- [An offline backup counts a directory that has lost its progress record](offline-backup-counts-lost-progress-record.md)
- [A backup from data directories does not record when it ends](offline-backup-lacks-end-time.md)
- [One truncated database ended an offline backup](offline-backup-panics-on-truncated-database.md)
- [An offline backup without a trust bundle trusted the directories](offline-backup-trusts-directories.md)
- [A second `join` without a radio restores a moved robot's former site](offline-join-restores-former-site.md)
- [One read of the audit log ended every replica with a damaged entry](one-read-ends-three-replicas.md)
- [An open console page kept the old audit log after a recovery](open-page-skips-decisions-after-recovery.md)
- [A failed command of another kind deletes a saved revocation](other-command-deletes-saved-revocation.md)
- [Importing another file with the same name deletes the record of an unsaved revocation](other-import-deletes-unsaved-record.md)
- [`--out` overwrites the console's token](out-option-destroys-console-token.md)
- [`--out` overwrote private keys and replaced symbolic links](out-option-destroys-key-or-link.md)
- [One gateway's crash ends leases after a period of long round trips](overload-delays-gateway-failover.md)
- [A replica whose block is overtaken by the epoch change sends no closing](overtaken-replica-sends-no-closing.md)
- [After an overload, one lying gateway keeps a robot without a lease](paced-robot-never-leaves-primary.md)
- [A connection stalled for good after a brief loss of its route](pacer-stalls-feeds-after-route-loss.md)
- [`status` says that robots slow down during a partition, but they keep their leases](partition-reported-as-slowing-robots.md)
- [A faulty replica could read the log again and again](peer-rereads-whole-log.md)
- [`deploy.yml` gave a replaced replica an older trust bundle](playbook-breaks-replaced-replica.md)
- [`recover.yml` continued after its quorum check had failed](playbook-continues-after-failed-guard.md)
- [The playbook does not undo a failed change after the deployment file is reverted](playbook-ignores-reverted-change.md)
- [Changing the port of a site's only gateway leaves its robots without leases](playbook-port-change-strands-robots.md)
- [The playbook changes the last running gateway's port if a dead host is also published](playbook-port-guard-counts-dead-host.md)
- [The playbooks ignore a cluster's signature suite](playbook-resets-signature-suite.md)
- [Both copies of a replica's progress share one disk block](progress-copies-share-a-block.md)
- [A faulty proposer filled every disk with padding](proposer-pads-blocks.md)
- [A step of a vehicle's clock hid an equal delay](proxy-clock-step-hides-delay.md)
- [A vehicle's fast clock could hide a growing delay without a bound](proxy-fast-clock-hides-growing-delay.md)
- [The proxy vouched for a position that its vehicle doubted](proxy-ignores-declared-position-error.md)
- [The advisory limit ignored the end of an admission](proxy-ignores-ended-admission.md)
- [A flood of empty messages was neither limited nor reported](proxy-misses-empty-flood.md)
- [A retained message of another version kept a vehicle untrusted](proxy-mixes-connection-states.md)
- [A pause waited for a state or a scan](proxy-pause-waits-for-state.md)
- [The shared console got no refresh token from some providers](proxy-requests-no-refresh-token.md)
- [The proxy stayed in the former cell of a moved site](proxy-stays-in-former-cell.md)
- [The proxy trusted every MassRobotics clock](proxy-trusts-massrobotics-clock.md)
- [A proxy that reached no gateway did not yield to its standby](proxy-without-gateways-keeps-claim.md)
- [A quick restart of an agent loses a contact without a gap](quick-restart-hides-lost-contact.md)
- [An idle thin uplink counted as fast](quiet-thin-uplink-counts-as-fast.md)
- [A quoted cell between two line breaks revokes the robot that it mentions](quoted-cell-read-as-ditto-marks.md)
- [Without a writable state directory, a restart forgets a replica's replacement](read-only-gateway-forgets-replaced-key.md)
- [A wrong clock of the reader shifts contact lists and audit searches](reader-clock-shifts-periods.md)
- [A reconciled arrival loses its end time](reconciled-arrival-loses-end-time.md)
- [A reconciliation reinstated a robot that another cell had retired](reconciliation-reinstates-released-robot.md)
- [A recovery called old copies of data directories complete](recover-counts-outdated-directories.md)
- [`recover.yml` failed on a data directory that is a mount point](recover-data-directory-mount.md)
- [`recover.yml` failed on a backup that preceded a replacement](recover-rejects-backup-before-replacement.md)
- [A recovery reused the backup of an abandoned run](recover-stale-selection.md)
- [`recover.yml` failed on a surviving disk in a new host](recover-surviving-disk-in-new-host.md)
- [A recovered cluster accepts the key of a replaced replica again](recovery-forgets-replaced-replica-key.md)
- [A recovery orders gateway keys whose order is unknown](recovery-orders-unordered-gateway-keys.md)
- [After one false refusal, a robot never asks that gateway again](refusal-hides-gateway-for-good.md)
- [A refused backup was reported as a missing quorum](refused-backup-reports-no-quorum.md)
- [A reinstated robot never leaves a stale source port, and says that it has no grant](reinstated-robot-keeps-stale-port.md)
- [A rejected entry rejects later entries for its robot](rejected-entry-rejects-later-entries.md)
- [A rejected `relay_datagram` starts the stream of datagrams](rejected-relay-starts-datagram-stream.md)
- [A gateway outage delayed reloads](reload-delayed-during-gateway-outage.md)
- [A proposal with a removed approver has an unknown outcome forever](removed-approver-leaves-outcome-unknown.md)
- [A removed operator can still read robots' reports](removed-operator-reads-reports.md)
- [A zone rename held back saved removals, and failed the playbooks](rename-breaks-saved-zone-names.md)
- [A replica reports a repaired audit log, but cannot start again](repaired-replica-cannot-restart.md)
- [A repeated proposal with a removed approver prints two results](repeated-proposal-prints-two-results.md)
- [A repeated `init cluster --backup` resets the reviewed list of robots](repeated-restore-resets-reviewed-list.md)
- [A replaced key's progress mark hides its successor's rollbacks](replaced-key-leaves-progress-mark.md)
- [A robot stayed "normal" after its key was replaced](replaced-key-reported-normal.md)
- [`replace-replica` accepted the keys of a replica that had been replaced](replaced-replica-key-accepted-again.md)
- [A replica's replacement took the zone names from robots](replacement-drops-zone-names.md)
- [A replica that is replaced on its own host registers its predecessor's attestation key](replacement-reuses-suspect-next-key.md)
- [A replica whose UDP port was in use at its start never bound it](replica-never-retries-udp-port.md)
- [A truncated database made the replica panic](replica-panics-on-truncated-database.md)
- [A rolling upgrade of the replicas ends every lease](replica-upgrade-ends-leases.md)
- [Fixed timeouts hide a large site's reports on a slow uplink](reports-time-out-on-slow-uplink.md)
- [The manual contradicted itself on exit codes without a quorum](resend-exit-codes-contradict.md)
- [A resend finishes a move that another key has started](resend-finishes-foreign-move.md)
- [A resend forgot `--block-unknown` and the IDs that were left out](resend-forgets-options.md)
- [A resend forgot a move whose first step committed late](resend-forgets-uncommitted-move.md)
- [`decision resend` ignored revocations from before a recovery](resend-hides-revocations-after-recovery.md)
- [The resend loop ends with 0 although a revocation was rejected](resend-loop-loses-rejection.md)
- [A resend reads a robot's whole history](resend-reads-whole-history.md)
- [A resend reverses a concurrent reinstatement without asking](resend-reverses-concurrent-reinstatement.md)
- [`decision resend` reversed a later reinstatement without asking](resend-reverses-later-reinstatement.md)
- [Reading the audit log waited for stopped replicas](resend-slow-while-first-replicas-down.md)
- [A lifted revocation was reported as in force](resend-succeeds-for-lifted-revocation.md)
- [A removal whose preview has no quorum is not saved, and the resend succeeds](resend-succeeds-for-unplanned-removal.md)
- [An unsaved revocation had the exit code of a saved one](resend-succeeds-for-unsaved-revocation.md)
- [One unknown ID voided a responder's revocation](responder-block-unknown-refuses-all.md)
- [A restart without a lease forgot the policy's conservative speed](restart-forgets-policy-speed.md)
- [A restarted gateway trusts a replaced replica's keys again](restarted-gateway-forgets-replaced-key.md)
- [A restore omitted retired sites](restore-omits-retired-sites.md)
- [A repeated restore reports a predecessor's retirement as skipped](restore-reports-retirement-of-predecessor.md)
- [A test failed when its second cluster reused the first one's ports](restore-test-reuses-gateway-ports.md)
- [A restored cell reinstates a robot that has left it](restored-cell-reinstates-departed-robot.md)
- [A robot is active in a restored cell and in the cell that it has moved to](restored-cell-starts-with-departed-robot.md)
- [A start without the data directory made that directory count as rolled back](restored-directory-reported-as-rollback.md)
- [A gateway suspends a correct replica that resumes](resumed-replica-suspended-after-gateway-restart.md)
- [A retired key's join request blocks the approval of the robot's replacement](retired-key-blocks-replacement-approval.md)
- [A revocation ignores a retired row without an ID](retired-row-without-id-is-ignored.md)
- [A retired site appears as a number in roles, decisions and histories](retired-site-shown-as-number.md)
- [A retirement of revoked robots retired a reinstated one](retirement-by-selector-retires-reinstated-robot.md)
- [A returning cell refused the revocation of another cell's robot](returning-cell-refuses-foreign-revocation.md)
- [The deadline of R8 started late behind a full window](revocation-deadline-starts-late.md)
- [A revocation by ID was submitted with its preview's timeout](revocation-keeps-preview-timeout.md)
- [`robot revoke` exits with 0 for a robot that stays active, if it enrols during the preview](revoke-succeeds-when-id-corrects-to-itself.md)
- [`--revoked-by` silently omits robots with more than eight revocations](revoked-by-omits-robot-with-long-history.md)
- [A robot with a revoked join token only said that it waits](revoked-join-token-says-waiting.md)
- [A revoked robot reported `no_quorum` while one gateway had no uplink](revoked-robot-reports-no-quorum.md)
- [A revoked robot says that it waits for approval](revoked-robot-reports-waiting-for-approval.md)
- [`--ids-from` refuses the output of `robot list` if a robot has an end](robot-list-with-ends-is-ambiguous.md)
- [A rollback went unnoticed if all peers had restarted](rollback-unseen-after-peers-restart.md)
- [Replacing disks one at a time destroyed the audit log](rolling-disk-replacement-loses-audit-log.md)
- [A rolling restart of gateways slowed robots](rolling-gateway-restart-slows-robots.md)
- [The ROS 2 adapter overrides a stop on `cmd_vel` when its limit falls](ros2-correction-overrides-direct-stop.md)
- [The ROS 2 adapter moves a stopped robot when its limit falls](ros2-correction-repeats-stopped-command.md)
- [The ROS 2 adapter starts a standing robot with a command that is 5 s old](ros2-forwards-expired-command.md)
- [A full disk keeps the ROS 2 adapter from starting, so the robot cannot move](ros2-full-disk-prevents-start.md)
- [A restart of the ROS 2 adapter on a full disk lifts an input limit](ros2-full-disk-restart-lifts-limit.md)
- [The ROS 2 adapter ignored the covariances of yaw and velocity](ros2-ignores-yaw-covariance.md)
- [A killed ROS 2 adapter forgets an input limit](ros2-kill-forgets-limit.md)
- [The ROS 2 adapter drops a stop from a host whose clock lags](ros2-lagging-clock-drops-stop.md)
- [An undecodable message ended the ROS 2 adapter](ros2-non-utf8-neighbours-crash.md)
- [An undecodable zone name left the previous zone in force](ros2-non-utf8-zone-keeps-full-speed.md)
- [The ROS 2 adapter forwards an older command after a newer stop](ros2-older-command-follows-stop.md)
- [An orderly restart of the ROS 2 adapter forgets a published input limit](ros2-orderly-restart-forgets-limit.md)
- [Commands of the other type keep the ROS 2 adapter from sending zero](ros2-other-command-type-prevents-stop.md)
- [A stall of one source on a shared `--limit-input` lifts its limit](ros2-publisher-stall-lifts-limit.md)
- [The ROS 2 adapter returns to a former zone when it rediscovers a publisher](ros2-rediscovery-restores-former-zone.md)
- [A repeated JSON key hides neighbours from the ROS 2 adapter](ros2-repeated-key-hides-neighbours.md)
- [A restarted zone publisher kept its predecessor's zone in force](ros2-respawned-publisher-keeps-stale-zone.md)
- [A restarted ROS 2 adapter keeps a limit that its source has lifted](ros2-restart-keeps-lifted-limit.md)
- [A restarted ROS 2 adapter replaces its stored limit with an older latched one](ros2-restart-replays-latched-limit.md)
- [A second publisher on a `--limit-input` topic lifts the first one's limit](ros2-shared-input-lifts-limit.md)
- [Short stalls after a long one keep the ROS 2 adapter at zero](ros2-short-stalls-keep-zero.md)
- [One silent ROS 2 input hides the other inputs' neighbours from the contact list](ros2-silent-input-hides-contacts.md)
- [A slow disk delayed the ROS 2 adapter's speed limit](ros2-slow-disk-delays-limit.md)
- [A robot that a faulty ROS 2 input slowed was reported at full speed](ros2-slowed-robot-reported-normal.md)
- [The ROS 2 adapter slows an observe-only robot after a failed check](ros2-slows-observe-only-robot.md)
- [The ROS 2 adapter used a whole core without a command publisher](ros2-spins-without-command-publisher.md)
- [An undecodable zone slows a robot until the adapter restarts](ros2-undecodable-zone-outlasts-publisher.md)
- [A key rotation delays renewals on a thin uplink](rotation-delays-renewals.md)
- [A gateway withholds contacts for a second after a key rotation](rotation-withholds-contacts.md)
- [A key rotation without five attestation keys stopped the cluster for good](rotation-without-closing-quorum-stops-cluster.md)
- [`deploy.yml` failed after the runbook's replacement of a gateway key](runbook-gateway-key-blocks-playbook.md)
- [A faulty replica saved feed credit and spent it at once](saved-feed-credit-fills-uplink.md)
- [A saved retirement retired a robot that was enrolled after it](saved-retirement-retires-later-robot.md)
- [A second click on Approve reports that no robot was enrolled](second-approval-hides-enrolment.md)
- [Two clusters that share an operator key erased each other's newest trust bundle](second-cluster-erases-newest-bundle.md)
- [A second port of one gateway ends the trust between all robots](second-gateway-port-ends-peer-trust.md)
- [After a gateway's restart, a robot that missed a key rotation can wait 10 s for its lease](second-returning-robot-waits.md)
- [Session probes slow robots after their only gateway restarts](session-probes-delay-restart.md)
- [A backward step of all clocks ended trust between robots for good](shared-clock-step-ends-peer-trust.md)
- [After a shared clock step, a gateway throttles its feeds on an idle uplink](shared-clock-step-throttles-feeds.md)
- [A restarted gateway loads another gateway's contact file](shared-directory-hides-contacts.md)
- [Robots counted as silent when one name served two gateways](shared-gateway-name-hides-reports.md)
- [After a short uplink outage, a gateway downloads a snapshot every 2 s](short-outage-starts-snapshot-loop.md)
- [`QleaseRobotsSilent` missed a partial outage, and ended during a long one](silent-alert-misses-and-forgets-outage.md)
- [No alert fires for a silent site if its gateways failed with the radio](silent-alert-misses-outage-with-gateways.md)
- [Two simulations of one seed can differ](simulation-differs-between-equal-runs.md)
- [`site apply` reports only a rejection after it has reopened a retired site](site-apply-hides-partial-result.md)
- [`site move` opened retired zones again](site-move-reopens-retired-zones.md)
- [A slewed clock extended a lease](slewed-clock-extends-lease.md)
- [A slow link holds back a saved revocation](slow-log-read-holds-saved-revocation.md)
- [A radio of 6 Mbit/s misses P5 with the default suite](slow-radio-misses-targets.md)
- [A slow replica prolonged the outage of a fast uplink](slow-replica-prolongs-uplink-outage.md)
- [A large revocation times out while it is still being sent](slow-upload-times-out-revocation.md)
- [Ten robots that are switched off hide a later outage](small-outage-hides-large-one.md)
- [No alert fires if under a tenth of a site falls silent](small-outage-raises-no-alert.md)
- [A starting gateway downloaded ten times what it needed](snapshot-requests-multiply-on-thin-uplink.md)
- [A state download started again after a reboot](snapshot-restarts-after-reboot.md)
- [A split gives a removed operator the site's robots](split-keeps-removed-operator.md)
- [A stale manifest left a gap in an audit log that counted as complete](stale-manifest-leaves-audit-gap.md)
- [Timed fault tests fail on shared cores](stall-test-fails-on-shared-cores.md)
- [A read over a slow link reports no quorum while five replicas run](starved-connection-reports-no-quorum.md)
- [A backup of the state verifies with keys that the trust bundle cannot authenticate](state-backup-of-earlier-epoch.md)
- [`decision status` said that a proposal with too few approvals can never commit](status-calls-unapproved-proposal-final.md)
- [`status` and `doctor` did not mention an unreconciled cell](status-omits-unreconciled-cell.md)
- [A silent gateway behind a shared name hides the other's reports from the console](stopped-gateway-delays-console-modes.md)
- [A suggestion in the console drops the other robots of its row](suggestion-drops-other-robots-of-row.md)
- [After a recovery, `gateway-key withdraw --superseded` finds no superseded key](superseded-key-kept-after-recovery.md)
- [Two replica tests failed under load](test-connects-before-replica-listens.md)
- [With three gateways, a second notice revives trust in a revoked robot](third-notice-revives-trust.md)
- [`join-token create` left a usable token without a file or a name](token-create-full-disk.md)
- [The warning about a removed operator's token suggests an invalid command](token-warning-suggests-invalid-command.md)
- [A lift trusted the body at its second door](track-follows-jump-of-pose.md)
- [Truncated logs were taken for torn writes, and the log forked](truncated-logs-lose-revocation.md)
- [A site loses its leases if UDP fails just before an attestation](udp-failure-hides-lost-attestation.md)
- [A deleted socket left the agent unreachable](unlinked-socket-leaves-agent-unreachable.md)
- [A limited key could not revoke from its own `robot list` output](unreadable-row-makes-list-ambiguous.md)
- [Without a quorum, one note drops the rest of a list of IDs without digits](unverified-list-drops-annotated-ids.md)
- [Without a quorum, a list of IDs without digits also revokes the robots of its notes](unverified-list-revokes-excluded-robot.md)
- [Without a quorum, a list of IDs with and without digits revokes the wrong robots](unverified-mixed-list-revokes-wrong-robots.md)
- [An upgrade restarted agents that no gateway could serve](upgrade-with-gateway-down-slows-site.md)
- [After an outage of a thin uplink, gateways download several snapshots at once](uplink-outage-multiplies-snapshots.md)
- [Blocking a released ID ends the pause of its retired vehicle](vda5050-block-ends-pause.md)
- [Another site's import delays a VDA 5050 pause by 8 s](vda5050-import-delays-pause.md)
- [The VDA 5050 bridge keeps pausing a vehicle for minutes after it is enrolled again](vda5050-keeps-pausing-successor.md)
- [A label that differed only in letter case hid a retirement](vda5050-letter-case-hides-retirement.md)
- [A long history ends the pause of a moved revoked robot](vda5050-long-history-ends-moved-pause.md)
- [After a power loss of the broker's host, a revoked vehicle can drive for a minute](vda5050-misses-silent-broker-reboot.md)
- [Moving a revoked robot ends its vehicle's pause](vda5050-move-ends-pause.md)
- [The VDA 5050 bridge kept running without its network thread](vda5050-network-thread-dies-unnoticed.md)
- [The VDA 5050 bridge neither pauses nor logs an imported retirement](vda5050-omits-imported-retirement.md)
- [The VDA 5050 bridge pauses an active vehicle after `robot move`](vda5050-pauses-moved-successor.md)
- [The VDA 5050 bridge fills a site's uplink of 2 Mbit/s](vda5050-polls-fill-uplink.md)
- [A bulk change in another site delays the VDA 5050 bridge's pauses](vda5050-reads-other-sites-changes.md)
- [Another site's bulk revocation makes the VDA 5050 bridge list its revoked robots](vda5050-relists-revoked-robots.md)
- [A starting VDA 5050 bridge pauses an active vehicle that was moved away](vda5050-restart-pauses-moved-successor.md)
- [Another site's labels kept a retired vehicle from being paused](vda5050-retired-vehicle-never-paused.md)
- [The VDA 5050 bridge stops pausing revoked vehicles while it checks their retirement](vda5050-retirement-suspends-pause.md)
- [A retired vehicle was paused 74 s late after another site's bulk retirement](vda5050-retirement-waits-for-other-retirements.md)
- [After its start, the VDA 5050 bridge pauses a retired vehicle late](vda5050-start-delays-pause.md)
- [The bridge took any JSON object as a confirmation](vda5050-trusts-state-without-fields.md)
- [A flipped bit in the vote log's salt made a replica vote twice](vote-log-salt-error-forgets-votes.md)
- [`robot waiting` misses requests at a newly published gateway](waiting-omits-published-gateway.md)
- [A table with over 256 columns revokes no robot](wide-table-revokes-nothing.md)
- [A withdrawn gateway key read robots' reports for 20 s](withdrawn-gateway-key-reads-reports.md)
- [A faulty replica delays an epoch change by 1 s](withheld-epoch-change-delays-leases.md)
- [After an overload, a gateway that withholds an epoch change costs a robot 20 s](withheld-epoch-change-waits-20-s.md)
- [A withholding gateway slows robots on a dense access point](withholding-gateway-slows-dense-site.md)
- [Removing a zone from many robots briefly slowed those with many neighbours](zone-change-slows-site.md)
- [Zone names come up to 16 s after a quorum returns](zone-names-late-after-quorum-returns.md)
- [Zone names came up to 16 s after the leases](zone-names-late-after-uplink-returns.md)
- [`remove-zones` succeeded for a robot that had moved](zone-removal-misses-moved-robot.md)

## Obsolete (32)

- [Under rules version 4, the command line of 0.3.0 reports a lost quorum](earlier-client-reports-no-quorum.md)
- [With a gateway of 0.3.0, every contact list warns of a gap in the suspect's reports](earlier-gateway-makes-suspect-uncovered.md)
- [A list of contacts hides gaps before a restored enrolment](exposure-ignores-restored-enrolment.md)
- [After two recoveries, a longer backup of the first cluster undoes the second one's decisions](longer-backup-after-two-recoveries.md)
- [The list of a longer backup's restore cannot be reinstated](longer-backup-blocks-reinstatement.md)
- [A longer backup enrols a robot that the new cluster has retired](longer-backup-enrols-released-id.md)
- [A longer backup does not remove a robot that was retired and released](longer-backup-keeps-released-robot-active.md)
- [A longer backup loses the revocation of a retired robot's successor](longer-backup-loses-revocation-of-successor.md)
- [A longer backup does not add trust that a shorter one lacked](longer-backup-omits-added-trust.md)
- [A longer backup repeats a removal that it has lifted from another robot](longer-backup-repeats-partly-lifted-removal.md)
- [A longer backup retires the successor of a retired robot](longer-backup-retires-successor.md)
- [A longer backup revokes a robot from which it took no site or zone](longer-backup-revokes-robot-after-repeated-move.md)
- [An interrupted restore of a second cluster cannot be repeated](merged-restore-cannot-be-repeated.md)
- [A resumed recovery ignored `qlease_confirm_robots`](recover-ignores-confirm-robots.md)
- [`recover.yml` stops at a skipped removal](recover-stops-at-skipped-removal.md)
- [A reinstatement trusts a key that the restored backup retired](reinstatement-trusts-key-that-backup-retired.md)
- [The upgrade's repeated restore revokes working robots and opens a retired site](repeated-restore-revokes-admitted-robots.md)
- [A repeated restore listed no unconfirmed robot](repeated-restore-writes-empty-list.md)
- [Each repeated revocation of one robot adds 0.8 s to a restore](repeated-revocations-slow-restore.md)
- [A second restore by another administrator retires an active robot](restore-by-other-key-repeats-removals.md)
- [A restored revocation with a long reason loses its author](restore-drops-author-of-long-reason.md)
- [After an interrupted restore, no robot could be reinstated](restore-interrupted-blocks-reinstatement.md)
- [A restore accepted a lower approval threshold](restore-lowers-approval-threshold.md)
- [A repeated restore lists a retirement that an operator has decided](restore-relists-decided-retirement.md)
- [A restore changed zone numbers](restore-renumbers-zones.md)
- [After a restore, the VDA 5050 bridge no longer pauses released or moved vehicles](restore-stops-pausing-released-vehicles.md)
- [A restore dropped retired robots' sites and labels](restore-stops-pausing-retired-vehicles.md)
- [A restore leaves a retired key active under another ID](restore-trusts-retired-key-under-other-id.md)
- [The repetition of a failed restore does not report a skipped removal](resumed-restore-hides-skipped-removal.md)
- [A sibling cluster's backup leaves a robot in a removed zone](sibling-backup-keeps-removed-zone.md)
- [A backup of a sibling cluster undoes a reinstatement and an admission](successor-backup-repeats-removals.md)
- [A successor's revocation hides a skipped retirement](successor-revocation-hides-retirement.md)

## Not reproduced (1)

- [A faulty gateway suppresses refreshes through a correct one](gateway-suppresses-refreshes.md)

## Refuted (2)

- [A site recovers late from a stall](late-recovery-after-stall.md)
- [Servers were still growing at the end of the longest run](server-memory-keeps-growing.md)
