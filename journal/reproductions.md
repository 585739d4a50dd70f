# The 23 reproductions of faults in 0.4.0

Models wrote 23 scripts against 0.4.0: eleven for wrong answers that they found in the code, and twelve for faults that public reports of other projects suggested.
The scripts used fixtures that have since become the harness of `testing/system`, so each is kept as a test that CI runs, without an expected failure.
This table comes from comparing each script's steps and its final condition with the test.

| Script | File | Test |
|---|---|---|
| markdown-heading-reinstates-excluded-robot | `test_id_lists.py` | `test_heading_holds_back_reinstatement` |
| exclusion-variants-are-revoked | `test_id_lists.py` | `test_exclusion_holds_back_revocation` |
| asset-export-blocks-database-keys | `test_id_lists.py` | `test_asset_export_needs_its_column` |
| ros2-shared-neighbour-topic-hides-revoked-robot | `test_ros2_surroundings.py` | `test_second_sensor_on_one_topic_gives_the_conservative_speed` |
| ros2-restart-selects-older-zone | `test_ros2_surroundings.py` | `test_older_of_two_latched_zones_never_applies` |
| ros2-launch-arguments-refused | `test_ros2_surroundings.py` | `test_launch_file_sets_the_namespace_and_remaps_topics` |
| ros2-restart-misses-lower-limit | `test_ros2_limits.py` | `test_limit_that_changes_during_a_restart_is_not_exceeded` |
| ros2-stall-lifts-shared-limit | `test_ros2_limits.py` | `test_stalled_source_of_a_shared_topic_keeps_its_limit` |
| recovery-without-fault-margin-activates-revoked-robot | `test_recovery_playbook.py` | `test_directories_that_lack_a_revocation_activate_no_robot` |
| recover-fails-with-debian-ansible | `test_playbooks.py` | `test_recovery_and_upgrade_with_other_ansible` |
| slow-verifier-clock-accepts-revoked-lease | `test_equipment.py` | `test_verifier_with_slow_clock_refuses_lease` |
| lagging-replica-keeps-removed-operator | `test_report_access.py` | `test_lagging_replica_does_not_keep_a_removed_key` |
| slow-author-clock-hides-retired-witness | `test_log_time.py` | `test_period_includes_exactly_the_later_retirements` |
| gateway-removal-loses-contacts | `test_contact_storage.py` | `test_each_gateway_has_the_contact_without_the_other` |
| vda5050-ignores-undecodable-state | `test_vda5050.py` | `test_state_with_a_faulty_encoding_confirms_and_ends_a_pause` |
| vda5050-reports-paused-vehicle-offline | `test_vda5050.py` | `test_state_with_a_faulty_encoding_confirms_and_ends_a_pause` |
| vda5050-silent-without-broker-session | `test_vda5050.py` | `test_broker_that_requires_a_client_certificate` |
| backup-fails-without-directory-sync | `test_operator_files.py` | `test_only_an_unsupported_directory_sync_is_a_warning` |
| export-fails-on-mounted-file | `test_operator_files.py` | `test_output_is_written_to_a_mounted_file` |
| root-command-blocks-revocations | `test_operator_files.py` | `test_files_of_root_belong_to_the_owner_of_the_key` |
| empty-variable-blocks-revocation | `test_operator_files.py` | `test_empty_or_invalid_variable_is_ignored` |
| console-session-ends-at-token-rotation | `shared.test.js` | an open page and parallel requests renew the tokens without using one twice |
| console-rate-limit-disables-account-check | `shared.test.js` | a provider that limits its rate is spared, and readmits no disabled account; a disabled account loses its pages and event streams with its identity token |

The Python files are in `testing/system`, and `shared.test.js` is in `crates/operator/console/web-tests`.

## Where a test differs

- The three `vda5050` scripts start the Python bridge, which [the proxy](vehicle-proxy.md) has replaced. Their tests give the proxy the same Latin-1 byte, NUL byte and broker.
- `recover-fails-with-debian-ansible` expects an active robot after a recovery from two directories. `recovery-without-fault-margin-activates-revoked-robot` expects a revoked one,
  and the playbook cannot tell the two cases apart. [A restore revokes robots until they are confirmed](exact-restore.md), so the test confirms the robot first.
- The test of the directory sync ran only `robot export`, although the script's `backup create` has its own writer. It now runs both, and verifies the backup.

## The remaining known issues

Each row of [the known issues](../docs/known-issues.md) was read for lost data, a wrong answer or a leak under default settings.

| Rows | Result |
|---|---|
| A robot that is active in two cells after a restore | [Fixed](cell-moves.md#recovery) |
| Modes for a removed key at an isolated gateway | A leak. Two parts are fixed, and [the rest is impossible to fix](bugs/isolated-gateway-keeps-removed-operator.md). |
| A replica without its disk beside two faulty ones | It stops instead of answering, [which no protocol avoids](bugs/empty-replica-cannot-rejoin-beside-two-faulty.md). |
| Backlogs, bursts and parallel commands | They delay an acknowledgement, and report no success before it. |
| A lost notice | Distrust comes later than its target, but within the promised 2.5 s. |
| Forged datagrams | They slow robots. A false gateway reads no more than any listener on that network, as [the threat model](../docs/threat-model.md) states. |
| Radio capacity, processor time, clock slew, boots and false introductions | They only slow robots. |
| The simulator's traffic after a first boot | An estimate with a stated error, and no verdict |
