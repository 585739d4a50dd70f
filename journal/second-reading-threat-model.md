# Was each "cannot" of the threat model tried?

Most earlier second readings ran nothing. A model that wrote none of the product therefore looked for a test that makes each attempt.
It read the tests whose names left a doubt, and matched the others by name. This is not an outside audit.

| Attacker | Attempt | Test |
|---|---|---|
| Two replicas | Certify a stale header or a later expiry | `r4_two_lagging_replicas_and_two_byzantine_replicas_cannot_certify_old_state`, `certificates_assembled_by_byzantine_replicas_break_nothing` |
| | Acknowledge, forge or repeat a decision | `r3_four_matching_receipts_leave_the_outcome_unknown`, `forged_decisions_change_nothing`, `a_decision_applies_at_most_once` |
| | Suppress one | `revocation_is_acknowledged_within_3_s_with_two_byzantine_replicas_next_in_line` |
| | Move a robot's time | `two_byzantine_replicas_cannot_move_quorum_time_outside_the_correct_readings` |
| | Falsify a history | `pruned_blocks_are_replaced_by_a_snapshot_that_two_byzantine_replicas_cannot_falsify` |
| | Swap zone names, with a gateway | `gateway_with_two_byzantine_replicas_cannot_swap_names_or_block_the_download` |
| | Lower a correct feed's budget | `two_silent_replicas_suspend_no_other_in_a_burst_of_large_updates`, `two_replicas_that_skip_a_version_cancel_no_credit` (both **new**; the second [failed at first](second-reading-last-changes.md)) |
| A gateway | Forge or extend a lease | `r4_forged_repeated_and_relayed_attestations_make_no_quorum`, `r4_four_chain_values_or_a_false_one_extend_nothing` |
| | Forge or extend a key proof | `every_field_of_a_proof_is_authenticated`, `r9_gateway_that_replays_answers_does_not_keep_an_absent_robot_trusted` |
| | Restore a grant or an older version | `r10_gateway_cannot_restore_a_removed_grant`, `r4_robot_never_returns_to_an_older_version` |
| | Cancel another gateway's proofs | `notice_does_not_cancel_the_proofs_of_another_gateway` |
| | Learn a pair key, by inserting its own key | `gateway_that_answers_with_its_own_key_blocks_no_first_contact` |
| | Substitute a joining robot's key | `only_approved_holders_of_a_usable_token_are_enrolled` |
| | Lead a robot away | `agent_follows_routine_changes_without_a_restart` |
| | Read another site | `nothing_is_readable_without_a_key_of_the_site` |
| The network | Create or extend trust | `replayed_and_reflected_items_prove_nothing`, `r4_replayed_certificate_gets_no_second_deadline` |
| | Read or alter traffic among replicas and operators | `proxy_can_neither_read_nor_alter_a_frame` (**new**) |
| A robot | Use another's lease or rate limit | `r9_key_of_another_robot_gives_no_trust`, `replies_to_a_flooding_robot_leave_the_rate_limit_of_its_target` |
| | Gain a zone, or replay a lease | `grant_cannot_gain_a_zone`, `proof_from_before_a_revocation_is_rejected_at_first_contact` |
| A token's thief | Enrol unapproved, or take over an ID | `only_approved_holders_of_a_usable_token_are_enrolled` |
| | Exceed the terms | `approval_needs_a_usable_token_and_its_terms`, `token_enrols_its_count_also_across_a_restart` |
| A site operator | Change other sites or the configuration | `a_site_operator_changes_only_the_robots_of_its_sites`, `roles_limit_commands` |
| A responder | Anything but a removal in its sites | `any_other_decision_of_a_responder_is_refused`, `a_responder_removes_trust_only_in_its_sites` |
| A web site or local user | Use the console | `foreign_host_or_origin_is_refused_despite_the_token`, `every_api_route_requires_the_token`, `token_file_is_private_persistent_and_validated` |
