# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. The testers were models. [The scripts](../../bugs/README.md) show each on real processes. Some open bugs [have no script yet](../open-without-script.md).

## Lost data

- [If no cache ran between a restore without the bump and its remedy, a lost version passes as a precondition](remedy_without_running_cache_rewrites_nothing.md) (**open**)
- [An old acceptance at an etcd that has kept running ends a later alarm](running_etcd_with_old_acceptance_ends_alarm.md)
- [Keys that come and go push a write out of the witness](short_lived_keys_push_out_passed_on_write.md)
- [A negated field selector deleted new objects](negated_selector_deletes_new_objects.md)
- [Deleting a job with no policy took its pods](job_deletion_takes_its_pods.md)
- [A kind's new version made the garbage collector delete dependents](new_version_lets_collector_delete.md)
- [A new `prefix` for a kind that has objects makes the garbage collector delete all their dependents](new_prefix_lets_collector_delete.md)
- [Two old disks from a suspension lost a write of five members](disks_from_suspension_lose_writes.md)
- [An old acceptance ends the alarm about a later rollback](old_acceptance_hides_second_rollback.md)
- [After the manual's remedy for a restore without the bump, a lost version passes as a precondition](second_restore_lets_lost_version_pass.md)
- [After the import of a rolled-back etcd, an update from a lost version replaces a confirmed write](import_lets_lost_version_pass.md)
- [A running cache misses a rollback by --force-new-cluster that a restarted one notices](running_cache_misses_forced_cluster.md)
- [A cache drops its witness if etcd was founded anew with another token](refounded_etcd_drops_witness.md)
- [A witness in the default directory misses an emptied etcd](default_witness_misses_emptied_etcd.md)
- [A rollback in one of the witness's blind spots lets a lost revision pass a compare](rollback_in_witness_blind_spot.md) (**open**)
- [A lone store with a fixed `--first-revision` issued lost revisions again](lone_store_repeats_first_revision.md)
- [One writer with 100,000 leases left the others' to end in a long write](one_writer_fills_kept_leases.md)
- [When the store's disks are slow, a client with tens of thousands of leases loses them although it renews on time](slow_disk_ends_many_leases.md)
- [In front of kube-apiserver, an old acceptance lets an update from a lost version through](old_acceptance_hides_rollback_from_kubernetes.md)
- [A cache that was frozen across a compaction misses a rollback](woken_cache_forgets_its_witness.md)
- [Behind a second cache, a long write in etcd still ended a writer's lease](long_write_ends_chained_lease.md)
- [A writer's lease ends if it begins to renew it during a long write in etcd](long_write_ends_moved_lease.md) (**open**)
- [A long write in etcd ended a writer's lease unless a cache had granted it](long_write_ends_lease_from_etcd.md)
- [A member with hardly any processor time lets renewed leases end](starved_member_ends_leases.md) (**open**)
- [After a rollback of etcd, a compare with a lost version outside the prefix replaces a confirmed write](lost_write_outside_prefix_passes_compare.md)
- [A renewal that waited for etcd's list ended its client's other leases](other_lease_ends_granters_lease.md)
- [A grown store's first flags revive it as a lone store](first_flags_revive_grown_store.md)
- [Behind an HTTP/2 proxy, a cache passed writes on to a stray](write_behind_proxy_reaches_stray.md)
- [Behind a proxy that deals calls out, a cache confirmed a stray member's write](dealing_proxy_confirms_stray_member.md)
- [A proxy held writes for a stray etcd, and the cache confirmed them](proxy_delivers_write_to_stray_etcd.md)
- [Behind a proxy over several etcd members, a cache confirms a stray's writes](proxy_over_several_etcds_confirms_stray.md)
- [Behind a balancer over several etcd members, a cache confirmed a stray's writes](balancer_leads_writes_to_stray_etcd.md)
- [Leases that were renewed through a cache ended while it compared its state](comparison_ends_leases.md)
- [A hung member that was replaced under its name kept its vote](replaced_member_keeps_its_vote.md)
- [A corrected clock hides writes since an overrule](overrule_outlives_corrected_clock.md)
- [A founder that had restarted lost to the history that it had ended](restarted_founder_loses_to_old_history.md)
- [An ended history went on serving beside a founder that had restarted](restarted_founder_loses_to_expiring_lease.md)
- [The first founder's empty disk passed for giving up a second overrule](second_overrule_passes_for_given_up.md)
- [A second overrule made the first give up later writes](second_overrule_drops_later_writes.md)
- [An upgraded member could give up writes that 0.4.0 had logged after an overrule](upgrade_hides_writes_since_overrule.md)
- [After an overrule by 0.4.0, upgraded members gave up later writes](overrule_of_old_release_drops_later_writes.md)
- [An overrule took a member that refused its certificate for gone](overrule_takes_refusal_for_silence.md)
- [A removed member ended the history of a healthy store](removed_member_ends_the_history.md)
- [A founder's old disk revived an overrule that had been given up](old_disk_revives_given_up_overrule.md)
- [An overrule took a loading member for gone](overrule_while_survivor_loads.md)
- [An overrule skipped its checks just after a start](overrule_right_after_start.md)
- [Two overrules that overlapped split the store](two_overrules_split_the_store.md)
- [The store went on with two of three disks empty](majority_empty_goes_on.md)
- [An unfinished restore looked like a first boot](unfinished_restore_founds_empty_cluster.md)
- [A restored cluster confirmed writes that had one copy](restore_confirms_one_copy.md)
- [An import said "verified" although a key was written during its comparison](import_misses_write_during_comparison.md)
- [A lease ended the moment that a lost majority returned](lease_ends_after_lost_majority.md)
- [A leader that had been blocked revoked leases that were being renewed](blocked_leader_ends_leases.md)
- [One frozen follower ended all leases that were renewed through a cache](renewals_stuck_behind_one.md)
- [A bad last block of the log passed for a torn tail](bad_last_sector.md)
- [After a power cut, a bad last block still passed for a torn tail](power_cut_hides_bad_last_block.md)
- [A fork's list of members removed the real ones](fork_removes_real_members.md)
- [The last intact copy was set aside on the word of empty members](empty_member_makes_last_copy_go.md)
- [An empty member that was about to found a cluster voted in the real one](empty_founder_votes_without_recovery.md)
- [A serving majority gave up its writes to an overrule](overrule_beside_serving_majority.md)
- [A member deleted the data that it had set aside](aside_files_are_deleted.md)
- [`--cluster` lost to endpoints from the environment](flag_loses_to_environment.md)
- [`certs` replaced an authority in silence](certs_replaces_authority.md)
- [A former sole voter serves alone while nobody can reach it](former_sole_voter_serves_alone.md)
- [An overrule is not joined after its founder has started once without its disk](founder_started_once_without_its_disk.md)
- [Clocks that were behind hide writes since an overrule](slow_clocks_hide_writes_since_overrule.md)
- [Members that have restarted join a founder's old disk](restarted_members_join_old_disk.md)
- [A founder's old disk revives an overrule that was made twice and given up](old_disk_revives_repeated_overrule.md)
- [Behind an HTTP/2 proxy, a cache confirms the writes of a stray of 0.4.0](released_stray_takes_proxied_writes.md)
- [A member refilled from a wrong log helped to outvote the healthy one](log_copy_outvotes_healthy.md)
- [A removed member's overrule went on beside the store](disowned_overrule_splits_the_store.md)
- [A replaced process counted again after the others had restarted](replaced_process_counts_after_restarts.md)
- [A clock that was ahead hid writes since an overrule](overrule_time_by_wrong_clock.md)
- [A member of 0.4.0 made an upgraded one give up later writes](released_member_undoes_overrule_rule.md)
- [After an interrupted overrule, a member gave up the only copy of a write](abandoned_overrule_trusts_old_disk.md)
- [After an interrupted overrule, a member took a removed machine's data](abandoned_overrule_trusts_removed_members.md)
- [An interrupted overrule shortened its member's log](abandoned_overrule_shortens_the_log.md)
- [A leader of 0.4.0 dropped the record of an overrule](released_leader_drops_overrule_record.md)
- [An overrule that had failed took effect at the next start](failed_overrule_takes_effect_later.md)
- [An overrule ignored a removed member's longer log](overrule_ignores_removed_members_log.md)
- [A backup could come from a stray at one of its addresses](backup_takes_the_stray.md)
- [An export dropped the keys of a lease that was still alive](export_drops_keys_of_live_lease.md)
- [An export missed a lease that ran out in the copy during the comparison](export_misses_lease_that_runs_out.md)
- [The source of a move went on confirming writes](move_misses_later_write.md)
- [An import copied a stray etcd against a healthy majority](import_takes_stray_etcd.md)
- [An import ended the leases that a lagging member did not list](import_trusts_lagging_lease_list.md)
- [An overrule could undo a confirmed removal](overrule_undoes_removal.md)
- [Revocation deletes guarded object](revocation_deletes_guarded_object.md)
- [Revocation at cache deletes guarded object](revocation_at_cache_deletes_guarded_object.md)
- [Foreign key ends guarded lease](foreign_key_ends_guarded_lease.md)
- [Undeclared status is dropped](undeclared_status_is_dropped.md)
- [Prefix delete skips finalizer](prefix_delete_skips_finalizer.md)
- [Patch repairs stored bytes](patch_repairs_stored_bytes.md)
- [Moved item loses newer field](moved_item_loses_newer_field.md)
- [Protobuf write changes bytes](protobuf_write_changes_bytes.md)
- [Status write changes numbers](status_write_changes_numbers.md)
- [Long comparison ends go clients leases](long_comparison_ends_go_clients_leases.md)
- [Sick member keeps cache at frozen one](sick_member_keeps_cache_at_frozen_one.md)
- [Lost connection ends leases](lost_connection_ends_leases.md)
- [Writers check ends leases in comparison](writers_check_ends_leases_in_comparison.md)
- [Missing volume founds empty store](missing_volume_founds_empty_store.md)
- [Lone store misses deleted segment](lone_store_misses_deleted_segment.md)
- [Move leaves late write behind](move_leaves_late_write_behind.md)
- [Lost revision passes precondition](lost_revision_passes_precondition.md)
- [New collections end go clients leases](new_collections_end_go_clients_leases.md)
- [Refused renewal ends unrelated leases](refused_renewal_ends_unrelated_leases.md)
- [Overrule drops write that member served](overrule_drops_write_that_member_served.md)
- [An import took another spelling of the lone store's address for a new member's](import_accepts_lone_stores_alias.md)
- [Overrule beside restored majority](overrule_beside_restored_majority.md)
- [Copy of history lacks last write](copy_of_history_lacks_last_write.md)
- [Overrule drops stalled members writes](overrule_drops_stalled_members_writes.md)
- [An exported lease ended before its last confirmed renewal allowed](export_loses_renewal.md)
- [Delete skips unread finalizers](delete_skips_unread_finalizers.md)
- [Burst of renewals ends others lease](burst_of_renewals_ends_others_lease.md)
- [Renewals wait behind comparison](renewals_wait_behind_comparison.md)
- [Restored disk forks with retired members](restored_disk_forks_with_retired_members.md)
- [An import called its copy complete although the lone store had taken another write](import_calls_overtaken_copy_complete.md)
- [A move missed a change of the collections](move_misses_applied_collections.md)
- [A nearly full etcd 3.5 confirmed deletions after its import](full_etcd_lifts_imports_fence.md)
- [Delete skips finalizers of newer object](delete_skips_finalizers_of_newer_object.md)
- [During an upgrade, `tidemark resolve` succeeds while a member of 0.5.0 goes on confirming writes in the discarded history](old_member_serves_discarded_history.md)
- [After an export, an outdated compare on a key's version passed](export_repeats_versions.md)
- [Large puts through a cache end another client's renewed lease](large_puts_end_others_lease.md)
- [A burst of gets through a cache ends another client's renewed lease](burst_of_gets_ends_others_lease.md)
- [Behind two caches in front of etcd, a client's large reads end its own renewed lease](slow_reads_end_chained_lease.md)
- [Clearing an imported etcd 3.5's space alarm let it take writes](cleared_space_alarm_lifts_fence.md)
- [A JSON patch that copies a renamed field gets 200, and the value is gone from both fields](patch_copies_null_from_dropped_field.md)
- [After a change of the schema, a node's write at /status deletes and adds fields of the spec, with no new generation](status_write_prunes_spec.md)
- [After etcd was rolled back, a cache takes an update from a version that it calls too old, and a confirmed write is lost](revision_below_floor_passes_precondition.md)
- [After an unseen restore of etcd, a cache in front of kube-apiserver passes on an update from the lost history](gateway_passes_write_after_unseen_restore.md)
- [A burst of renewals of a lease with many keys takes gigabytes of etcd's memory](renewals_of_large_lease_fill_etcd.md)
- [A cache with one member's address stays there when that member's disk stalls, and renewed leases end](stalled_member_keeps_its_cache.md)
- [During an upgrade, `backup --history` lacks confirmed writes that running members hold](copy_of_history_prefers_upgraded_member.md)
- [A cache with one member's address stays there when that member is cut off, and renewed leases end](cut_off_member_keeps_its_cache.md)
- [One follower's slow disk ends the leases of a client that renews thousands](slow_follower_ends_many_leases.md)
- [In front of etcd, one long write ended the leases that writers renewed through a cache](long_write_ends_writers_lease.md)
- [Behind two caches in front of etcd, one reset of the first cache's connections ended a writer's renewed lease](comparison_ends_chained_lease.md)
- [After a rollback of etcd, a forwarded update from a lost version gets through](other_version_passes_lost_precondition.md) (**open**)
- [After a rollback of etcd, an eviction with a lost version as its precondition deletes the pod](eviction_passes_lost_precondition.md) (**open**)
- [After a rollback of etcd, a write "if unchanged since" a lost revision replaces a confirmed write](lost_bound_passes_compare.md)
- [Applying what `collections show` printed does not take a status subresource away again](shown_file_keeps_status_subresource.md)
- [In a list with keys, a patch of one member of an item deletes a field that the schema has dropped](new_list_key_loses_dropped_field.md)
- [In a list without keys, an item that one write moves and changes loses a field that the schema has dropped](keyless_item_loses_dropped_field.md)
- [One of two equal items loses a field that the schema has dropped, if a write moves and changes it](twin_item_loses_dropped_field.md)
- [An eviction or a binding is forwarded while a cache refuses every other write with a precondition](eviction_passes_refused_revisions.md)
- [A member whose disk has stalled refuses the Go client's new renewal streams, and the lease ends](stalled_member_refuses_new_renewals.md)
- [A change to one item of a list without keys removes the stored nulls of all its items](keyless_item_loses_stored_null.md)

## Wrong answer

- [`collections apply` revived a retired prefix](apply_revives_retired_prefix.md)
- [After a mistyped --upstream is corrected, a list from the other etcd is resumed](corrected_upstream_resumes_other_etcd.md) (**open**)
- [A write stored Kubernetes' default in place of the declared one](write_overrides_declared_default.md)
- [A JSON patch's test failed for a quantity in its stored spelling](old_quantity_fails_json_test.md)
- [A lease with thousands of keys never ended while smaller ones kept running out](small_leases_keep_large_one_alive.md)
- [After the overrule of a suspended member, two histories confirmed writes](suspended_founder_splits_the_store.md)
- [Members ignored the overrule of a suspended member that had restarted](suspended_member_overrule_is_ignored.md)
- [One reader could make another miss a deletion](peer_question_hides_missed_changes.md)
- [After a restore is undone, an old acceptance lets a watch resume across histories](old_acceptance_covers_undone_restore.md)
- [After a rollback whose witnesses are all gone, a new cache resumes a watch from the lost history](new_cache_resumes_across_rollback.md) (**open**)
- [With only the Kubernetes API, a client resumes across a restore of etcd without the bump](api_only_cache_resumes_across_restore.md) (**open**)
- [A cache serves a peer's wrong value until it has checked its copy](taker_serves_wrong_peer_value.md) (**open**)
- [An etcd override at a kube-apiserver that no cache followed went unnoticed](override_at_unfollowed_apiserver_is_missed.md)
- [A client resumes across an etcd override that no cache has seen](resume_across_unseen_override.md) (**open**)
- [After a Lock call had failed, a retry by transaction and an unlock could leave the lock held](retry_at_etcd_revives_released_lock.md)
- [A damaged object of a newly declared kind was served as deleted](new_kind_drops_emptied_object.md)
- [An exported lone store that restarts overtakes its etcd, where a watch then misses changes](restarted_lone_store_overtakes_export.md)
- [After a move and the deletion of the old copy, an old cache serves the retired prefix again](deleted_prefix_is_served_again.md)
- [A starting cache with no file replaces a deleted record by the default collections](starting_cache_drops_deleted_record.md)
- [An update brought a deleted object back](update_revives_deleted_object.md)
- [An update with no version replaced kinds for which Kubernetes demands one](blind_update_replaces_guarded_kind.md)
- [JSON kept the spelling of a release that had been taken back](withdrawn_release_keeps_its_json.md)
- [A cache of 0.7.0 that follows a wrong copy lets its clients keep it](old_chained_cache_resumes_wrong_copy.md)
- [An informer keeps a canary's defaults if no cache could record that build](full_etcd_leaves_build_unrecorded.md) (**open**)
- [An informer kept the defaults of a kube-apiserver that ended at once, or shared its address](unnamed_build_answers_forwarded_list.md)
- [The witness lacked a write that came with a second copy](witness_lacks_copied_write.md)
- [A list of a wrong copy was resumed if its giver died before it had heard](dead_giver_list_is_resumed.md)
- [An edge listed a kind as empty after it was dropped and declared again](redeclared_kind_is_empty_at_edge.md)
- [A lagging member of etcd vouches for a rollback of the others](lagging_member_vouches_for_rollback.md)
- [A gateway's outline made a standalone cache serve a damaged value](gateways_outline_hides_damage.md)
- [A chained cache carried a wrong copy's watcher past the refused revisions](chained_cache_bookmarks_past_wrong_copy.md)
- [With --stateless, a rollback during a copy still went unnoticed](stateless_copy_misses_rollback.md)
- [A rollback during a cache's copy went unnoticed](copying_cache_misses_rollback.md)
- [An older disk of a lone etcd went unnoticed during a cache's copy](copying_cache_misses_older_disk.md)
- [A copy that waited for its feed kept a lost write](finished_copy_keeps_lost_write.md)
- [A list from a cache that had not yet heard of a wrong copy was resumed at another](late_giver_list_is_resumed.md)
- [A lagging member still vouched for a rollback that no replay showed](lagging_member_vouches_for_copied_write.md)
- [A restart made a cache forget that it had served a peer's wrong copy](restart_forgets_wrong_peer_copy.md)
- [A wrong value went from cache to cache](wrong_peer_value_stays.md)
- [A cache that had lost its right to write could still give copies](former_cache_poses_as_peer.md)
- [On a quiet etcd, a client of a rejected copy resumed](wrong_peer_copy_is_resumed.md)
- [A cache copied from the cache of a cloned etcd](peer_of_cloned_etcd_gives_copy.md)
- [A cache served one tenant's objects under another's path](record_forgets_its_tenant.md)
- [A cache with `--tenant` and no `--prefix` served the first tenant's objects](tenant_flag_serves_first_tenants_objects.md)
- [A permitted user got 403 while kube-apiserver started](starting_apiserver_forbids_reads.md)
- [With only the API, a cache listed a custom resource by its old definition](cut_off_watches_hide_changed_crd.md)
- [The old history is served while the founder's disk is missing](founders_disk_is_missing.md)
- [A Lock call that is cancelled at etcd itself frees a lock that a cache has granted on the same lease](direct_lock_call_frees_holder.md) (**open**)
- [After a restore, kube-rs kept the replaced history of a kind that is passed on](restore_strands_kube_rs.md)
- [A stopping cache ended a passed-on watch cleanly in the middle of a revision](passed_on_watch_ends_inside_revision.md)
- [A passed-on watch resumed past the rest of a revision](passed_on_resume_skips_rest_of_revision.md)
- [Behind HAProxy in `mode http`, a write that was passed on to kube-apiserver could take effect twice](proxy_refusal_repeats_passed_on_write.md)
- [In front of etcd, a cancelled Lock call could give a lock two holders](cancelled_lock_at_etcd_frees_holder.md)
- [A Lock call that was cancelled at a cache freed a lock that etcd itself had granted](cancelled_lock_frees_direct_holder.md)
- [A passed-on watch of a kind in another store resumed past the rest of a revision](uncounted_resume_in_other_store.md)
- [An outline vouched for an object whose version was no longer equivalent](outline_outlives_equivalent_version.md)
- [Behind HAProxy in `mode http`, a write can take effect twice](proxy_refusal_repeats_write.md)
- [A proxy's error page reached etcd's clients as a gRPC answer](proxy_page_passed_as_grpc.md)
- [An exported store went on confirming renewals](exported_store_renews_leases.md)
- [A watch that was passed on to etcd could lack `prev_kv`](passed_on_watch_lacks_previous_value.md)
- [In front of etcd, a candidate whose lease had ended was told that it leads](campaign_at_etcd_outlives_its_lease.md)
- [In front of etcd, a Txn with only compares read stale data](compare_only_txn_is_stale.md)
- [Caches kept the state of a member that had been outvoted](cache_keeps_outvoted_state.md)
- [A declared annotation hid pods from a newer Kubernetes](annotation_field_hides_newer_pods.md)
- [A watch resumed across a change of its collection's definition](resume_across_new_definition.md)
- [A cache leaves its store for an empty cluster at former addresses](caches_follow_former_addresses.md)
- [A stray at the only address replaces the members that a cache knows](stray_wins_at_only_address.md)
- [A stray behind an HTTP/2 proxy told a cache who the members were](stray_behind_proxy_names_the_members.md)
- [Behind an HTTP/2 proxy, a cache passes on a stray etcd's refusal](stray_etcds_refusal_is_passed_on.md)
- [Behind a balancer, Observe followed a stray](observe_follows_stray.md)
- [A fork confirmed a renewal through a cache that was comparing its state](fork_confirms_renewal.md)
- [A lagging member vouched for members on older disks](lagging_member_hands_on_run.md)
- [After the way back from an import, a passed-on watch stayed silent](way_back_leaves_passed_on_watch_silent.md)
- [A stray wins beside a cache that is starting](stray_wins_beside_starting_cache.md)
- [Go's mutex could lose the key that it had taken over from a failed Lock call](go_mutex_loses_adopted_key.md)
- [A Txn that resembled Go's mutex missed a key](txn_like_go_mutex_misses_key.md)
- [A cache follows a stray through another cache](stray_wins_through_a_cache.md)
- [A stray etcd with the cluster id wins beside a cache](stray_etcd_wins_beside_cache.md)
- [A starting cache took a version from before a member's snapshot for the previous one](stale_previous_after_member_catches_up.md)
- [A starting cache took a version from before a gap for the previous one](stale_previous_after_skipped_revision.md)
- [A paged list ended early once the cache had lost its own rights](later_page_skips_objects.md)
- [A deleted CRD's watches ended cleanly without its deletions](deleted_kind_loses_deletions.md)
- [A passed-on watch ended cleanly inside its initial state](paused_state_ends_cleanly.md)
- [A passed-on watch ended cleanly inside a state whose objects share a revision](state_check_trusts_shared_revision.md)
- [An overwritten pod looked deleted](overwritten_pod_looks_deleted.md)
- [A label that was no string left its selector](odd_label_leaves_selector.md)
- [A cache that has seen no write misses an older disk](quiet_cache_misses_rollback.md)
- [An edge misses older disks](edge_misses_rollback.md)
- [An older disk hides behind the same 64 events](rollback_hides_behind_same_events.md)
- [An HTTP/2 proxy hides a restore of etcd](proxy_hides_etcd_restore.md)
- [A cache behind one with a narrower prefix mixes two histories](wider_cache_mixes_histories.md)
- [A bookmark carried an informer past a change of its CRD](bookmark_past_new_definition.md)
- [Informers kept the old form if kube-apiserver applied a CRD late](definition_applied_late.md)
- [A custom kind was listed at a kube-apiserver that had not heard of its new schema](kind_listed_at_late_apiserver.md)
- [An informer keeps the old form if it changes caches after a CRD was applied late](resume_after_late_definition.md)
- [A watch resumed across a CRD that was deleted and made again](recreated_definition_resumes.md)
- [A new history just above the last revision used that revision again](restore_just_above_last_revision.md)
- [`overrule` printed the old history's revision](overrule_prints_old_revision.md)
- [In front of members of 0.3.0, an edge resumes across a restore](edge_resumes_across_old_restore.md)
- [Members of an older release hid a damaged pod from an edge](old_members_hide_damaged_pod.md)
- [A damaged object of a kind called `pods` looked deleted](kind_named_pods_loses_damaged_object.md)
- [A field whose last name is `spec` hid valid pods](annotation_named_spec_hides_pod.md)
- [A fallback was read without its own default and fallback](fallback_ignores_its_field.md)
- [A field declared by its alias selected nothing](declared_alias_selects_nothing.md)
- [A list or an object read as the field's default](field_of_wrong_type_reads_as_default.md)
- [Two keys were served under one name](two_keys_listed_as_one_name.md)
- [A wrong prefix that has some key lists nothing](wrong_prefix_with_keys.md)
- [A member served before it had caught up, if its leader died](serves_before_caught_up.md)
- [A hand-off's bookmark covered a revision that the client had only part of](hand_off_bookmark_inside_revision.md)
- [An etcd watch from a later history stayed silent for ever](etcd_watch_from_other_history_waits.md)
- [A new history started below an earlier one whose clock was ahead](new_history_reissues_revisions.md)
- [A cache that starts after a restore of etcd resumes across it](later_cache_resumes_across_etcd_restore.md)
- [A cache that starts after all of etcd's disks were rolled back resumes across that](later_cache_resumes_across_rolled_back_etcd.md)
- [A starting cache dropped a pod that was emptied at a member of 0.4.0](starting_cache_drops_emptied_pod.md)
- [An edge dropped a pod that was emptied at a member of 0.4.0](edge_drops_emptied_pod.md)
- [In front of etcd, an emptied pod looks deleted after a compaction](compaction_hides_emptied_pod.md)
- [A status that was written alone made a declared object look deleted](status_put_looks_deleted.md)
- [A key of the wrong depth was listed, and no get found it](wrong_depth_key_is_listed.md)
- [An emptied pod looked deleted where pods have `equivalent-versions`](declared_pods_drop_emptied_pod.md)
- [A full store hid a change of definition](full_store_hides_new_definition.md)
- [A healthy cache vouches for one that follows a stray etcd](cache_vouches_for_strays_cache.md)
- [A mended object came as MODIFIED to a watcher that had never held it](mended_object_is_modified_unseen.md)
- [A slice that was ahead of the feed took a client past a change of definition](slice_runs_past_new_definition.md)
- [A resume that came early crossed a change of definition](early_resume_crosses_definition.md)
- [A cache answered a read at the revision below a history's first](cache_reads_below_first_revision.md)
- [After a restore of etcd, the cache's first revision was trusted](restore_trusts_first_revision.md)
- [After a restore of etcd, any call vouched for an old watch](any_call_vouches_for_old_watch.md)
- [After a restore of etcd, an old Range was answered from the new history](old_range_crosses_restore.md)
- [After a rollback of etcd, a transaction read at a lost revision if it also read at an earlier one](second_read_of_txn_crosses_rollback.md)
- [After a restore of etcd, a Range at a reused revision was answered from the new history](range_at_reused_revision.md)
- [After a restore of etcd, a new list lets an old one on its connection go on](other_read_vouches_for_old_revision.md)
- [After a restore of etcd, a watch outside the prefix resumed with a gap](passed_on_watch_crosses_restore.md)
- [A pause of the store let a watch resume across a removed declaration](brief_outage_hides_old_definition.md)
- [The search for misplaced objects skipped those below a directory of many keys](search_skips_objects_beside_flat_keys.md)
- [A cache that woke from a freeze served under a definition that had been dropped](woken_cache_crosses_definition.md)
- [On a full store, an open watch carried its client across a change of definition](full_store_lets_watch_cross_definition.md)
- [A watch resumed across a change of `--prefix`](resume_across_new_prefix.md)
- [A watch resumed across a change of definition that could not be recorded](unrecorded_definition_resumes.md)
- [A cache whose machine was suspended served under a definition that had been dropped](suspended_cache_crosses_definition.md)
- [A cache whose clocks all stopped serves under a definition that has been dropped](paused_machine_crosses_definition.md)
- [In front of kube-apiserver, a watch resumes across a change of `--etcd-prefix`](gateway_resumes_across_new_prefix.md)
- [A watch from a get's revision crossed a change of `--prefix`](get_then_watch_crosses_prefix.md)
- [After a restore, a cache served under a definition that the others no longer knew](restore_hides_second_definition.md)
- [A watch resumes across the upgrade although the same file now selects otherwise](upgrade_resumes_across_new_selection.md)
- [Suspicions about declared kinds](suspicions_about_declared_kinds.md)
- [What can give a member a wrong state](faults_leave_states_equal.md)
- [`overrule --revision` took a revision that the survivor had confirmed](overrule_takes_confirmed_revision.md)
- [A learner went on serving a fork](learner_keeps_serving_fork.md)
- [A cache on a node that was cut off streamed a stale list](cut_off_node_streams_stale_state.md)
- [A cache that had noticed a restore resumed a revision of the old history](noticed_restore_resumes_old_revision.md)
- [An import brought back leases that had been revoked](import_undoes_revocation.md)
- [A fork's member kept its data when it was added to the real cluster](forks_member_is_merged.md)
- [A member that still ran wrote into a restored directory](running_member_overwrites_restore.md)
- [etcd's progress overtakes an event, and the cache loses it](progress_overtakes_events.md)
- [A passed-on watch in CBOR ended cleanly inside its initial state](cbor_watch_ends_inside_state.md)
- [An informer kept old conversions after a restart of kube-apiserver and the cache](upgraded_webhook_is_missed.md)
- [An informer kept old defaults after a rolling upgrade of kube-apiserver](rolling_upgrade_keeps_old_defaults.md)
- [A resume of a passed-on kind crossed a restore if no namespace had changed since the backup](quiet_namespaces_let_resume_cross_restore.md)
- [An informer kept old defaults if its cache died just as another noted new ones](stopped_cache_leaves_old_defaults.md)
- [A busy etcd made a cache skip the record of defaults](busy_store_skips_record_of_defaults.md)
- [A bookmark took an informer past the end of a rolling upgrade](bookmark_past_end_of_upgrade.md)
- [In front of kube-apiserver, a watch resumed across a restore that the cache had noticed](gateway_resumes_across_noticed_restore.md)
- [A watch that is always passed on resumed across a restore that the cache had noticed](passed_on_resume_crosses_restore.md)
- [A passed-on resume or later page crossed a restore of etcd that the cache had noticed](passed_on_reads_cross_noticed_restore.md)
- [In front of kube-apiserver, memory resumed from a lost revision that the cache had never seen](lagging_cache_resumes_across_noticed_restore.md)
- [For two minutes after a restore by the manual, watches from new lists got 410](lawful_restore_expires_new_lists.md)
- [A cache that missed the last writes before a restore of etcd resumes from them](lone_cache_missed_end_of_history.md)
- [A cache misses that all members went back past a write outside its prefix](old_disk_passes_after_write_outside_prefix.md)
- [An informer kept the old IP families of a very old headless service](new_ip_families_are_missed.md)
- [A serializable read outside the prefix missed a write that the cache had acknowledged](passed_on_read_misses_own_write.md)
- [A cache that was cut off during a restore of etcd served the lost history](cut_off_cache_serves_lost_history.md)
- [A cache that was cut off during a restore of etcd listed the lost history](cut_off_cache_lists_lost_history.md)
- [The bump of one restore of etcd passed for that of the next](earlier_bump_covers_later_restore.md)
- [Any writer could change the note on restores and the record of defaults](writer_changes_caches_records.md)
- [After a change of collections, an edge's slice missed events for good](outdated_read_spoils_slice.md)
- [Namespaces ignore least revision](namespaces_ignore_least_revision.md)
- [Serializable read misses http write](serializable_read_misses_http_write.md)
- [New cache resumes after crd change](new_cache_resumes_after_crd_change.md)
- [Write after crd change spares informer](write_after_crd_change_spares_informer.md)
- [Put keeps string data](put_keeps_string_data.md)
- [Crd octal is read as decimal](crd_octal_is_read_as_decimal.md)
- [Status default is dropped](status_default_is_dropped.md)
- [Contended write too large for etcd](contended_write_too_large_for_etcd.md)
- [Cut off cache denies new kind](cut_off_cache_denies_new_kind.md)
- [Namespace watch resumes inside batch](namespace_watch_resumes_inside_batch.md)
- [Starting cache hides declared kinds](starting_cache_hides_declared_kinds.md)
- [Starting cache forbids heartbeat](starting_cache_forbids_heartbeat.md)
- [Cut off cache denies new field](cut_off_cache_denies_new_field.md)
- [Repeated join revives released lock](repeated_join_revives_released_lock.md)
- [Forwarded read calls served revision future](forwarded_read_calls_served_revision_future.md)
- [Long watch at late apiserver](long_watch_at_late_apiserver.md)
- [Reopened watch at late apiserver](reopened_watch_at_late_apiserver.md)
- [Replay from late apiserver](replay_from_late_apiserver.md)
- [Paused cache refuses by old schema](paused_cache_refuses_by_old_schema.md)
- [Late page under old definition](late_page_under_old_definition.md)
- [Namespaces resume across definition](namespaces_resume_across_definition.md)
- [Apply drops omitted kinds](apply_drops_omitted_kinds.md)
- [Early apply spares old caches clients](early_apply_spares_old_caches_clients.md)
- [Bare apply drops declared kinds](bare_apply_drops_declared_kinds.md)
- [Move from mistyped prefix](move_from_mistyped_prefix.md)
- [Resume across declared namespaces](resume_across_declared_namespaces.md)
- [Downgraded cache resumes across apply](downgraded_cache_resumes_across_apply.md)
- [Lagging cache omits new kind](lagging_cache_omits_new_kind.md)
- [Upgrade step accepts lost history](upgrade_step_accepts_lost_history.md)
- [Idle entries hide etcd restore](idle_entries_hide_etcd_restore.md)
- [Third restore repeats revisions](third_restore_repeats_revisions.md)
- [Resume across end of aggregation](resume_across_end_of_aggregation.md)
- [Forwarded resume keeps old defaults](forwarded_resume_keeps_old_defaults.md)
- [New group header drops callers groups](new_group_header_drops_callers_groups.md)
- [Resume across end of override](resume_across_end_of_override.md)
- [Managed cache keeps old defaults](managed_cache_keeps_old_defaults.md)
- [Managed cache misses etcd restore](managed_cache_misses_etcd_restore.md)
- [New apiservice leaves old objects](new_apiservice_leaves_old_objects.md)
- [After an export, a lock had two holders](export_gives_lock_two_holders.md)
- [The way back from a move lowered the revision](way_back_freezes_kube_apiserver.md)
- [Resume at other tenant keeps objects](resume_at_other_tenant_keeps_objects.md)
- [Edge watch passes encrypted value](edge_watch_passes_encrypted_value.md)
- [Early move spares old caches clients](early_move_spares_old_caches_clients.md)
- [Proxy makes client write twice](proxy_makes_client_write_twice.md)
- [Watch from unissued revision skips changes](watch_from_unissued_revision_skips_changes.md)
- [Managed list shows part of revision](managed_list_shows_part_of_revision.md)
- [Chained cache skips events after apply](chained_cache_skips_events_after_apply.md)
- [Waiting read crosses noticed restore](waiting_read_crosses_noticed_restore.md)
- [Range stream read is rolled back](range_stream_read_is_rolled_back.md)
- [Replay from other etcd](replay_from_other_etcd.md)
- [Restore by slow clock reuses revisions](restore_by_slow_clock_reuses_revisions.md)
- [Dotted key skips validation](dotted_key_skips_validation.md)
- [Exact namespaces change with definition](exact_namespaces_change_with_definition.md)
- [After a short network cut, a Lock call that was given up takes the released lock again, and blocks everybody](cut_off_waiter_revives_released_lock.md)
- [An export lets the Go client's read-write lock through, which then has two holders](export_misses_read_write_lock.md)
- [`collections move` drops every declared kind and its writers if a cache has once served the new prefix](move_drops_declared_kinds.md)
- [With only the API, consistent lists keep a lost history after a restore of etcd, if the old kube-apiserver froze](frozen_apiserver_hides_etcd_restore.md)
- [With only the API and a balancer that ends TLS, consistent lists keep old defaults after a rolling restart](http_balancer_hides_other_defaults.md)
- [With only the API, consistent lists give the old objects for seconds after an APIService takes a built-in group](new_apiservice_leaves_built_in_objects.md)
- [With only the API, watchers never get the deletions of a deleted CRD's objects if one connection pauses for 3 s](deleted_crd_drops_held_deletions.md)
- [A cache that starts right after a rollback of etcd later resumes a watch from the lost history](prompt_cache_resumes_across_rollback.md)
- [A cache with the address of one of etcd's three members resumes a watch across a rollback](cache_with_one_address_misses_rollback.md)
- [A cache that was cut off during a rollback of etcd keeps later caches from noticing it](cut_off_cache_vouches_for_rollback.md)
- [After a rollback of etcd, a cache in front of kube-apiserver serves later pages and exact lists from the other history](passed_on_page_crosses_rollback.md)
- [After a cache in front of etcd was cut off for two seconds, a Lock call that was given up takes the released lock again](cut_off_cache_revives_released_lock.md)
- [A Lock call whose member is cut off just as its turn comes takes the lock again after the retry has released it](cut_off_claim_revives_released_lock.md)
- [After a Lock call has failed at a cache in front of etcd, calling again and unlocking can leave the lock held](failed_join_revives_released_lock.md)
- [An informer keeps the old defaults if its watch is being forwarded when an upgrade ends](open_forwarded_watch_keeps_old_defaults.md)
- [A forwarded resume keeps the objects of another etcd](forwarded_resume_crosses_end_of_override.md)
- [An informer keeps the objects of another etcd whose revision was ahead](resume_from_other_etcd_that_was_ahead.md)
- [An informer keeps the objects of another etcd if the override ends with the upgrade from 0.6.0](upgraded_cache_resumes_across_end_of_override.md)
- [`member disk-lost` says that Ctrl-C withdraws it, but an overruled history then serves again](withdrawn_disk_lost_takes_effect.md)
- [After a rollback of etcd, a watch of the etcd API that resumes at once waits, and then skips changes](watch_ahead_waits_after_rollback.md)
- [A rollback of etcd to disks that were copied before the caches' upgrade goes unnoticed](rollback_to_before_upgrade_is_missed.md)
- [A rollback goes unnoticed where etcd serves its metrics at another port](split_ports_hide_rollback.md)
- [A member of etcd that is cut off hides a rollback of the others from a restarted cache](stranded_member_hides_rollback.md)
- [A cache that returns after an acceptance makes all caches refuse revisions again](returning_cache_undoes_acceptance.md)
- [After an overlapping restart, a cache later reads a stale witness](overlapping_restart_strands_witness.md)
- [A witness that ends in deletions misses a rollback](late_cache_misses_rollback_after_deletions.md)
- [A key that is put and deleted in one revision makes a power cut look like a rollback](put_and_delete_raises_false_alarm.md)
- [A restart in front of a full etcd empties the witness](full_etcd_empties_witness.md)
- [A cache that slept through two rollbacks of etcd resumes a watch from the history in between](paused_cache_resumes_across_two_rollbacks.md) (**open**)
- [With only the API, a cache misses a restore of etcd if the objects that differed have been written again](later_write_hides_etcd_restore.md)
- [With only the API, a watcher that changes caches during the comparison after a restore keeps a lost object](unchecked_event_hides_restore_from_watcher.md)
- [An informer keeps the objects of a busy other etcd whose revision was a little ahead](resume_from_unnoted_revision_of_other_etcd.md)
- [An informer keeps the old form if it listed at a late kube-apiserver that no cache has asked](resume_from_unreached_late_apiserver.md) (**open**)
- [A forwarded informer keeps the old form if the only cache is killed within a second of a change to the CRD](killed_cache_leaves_floor_unraised.md)
- [`collections move` takes a prefix that declares pods otherwise, and the pods vanish](move_changes_default_kind.md)
- [After a restore by a slow clock, a cache that saw both histories still serves a resume from the first](restarted_cache_serves_reissued_revision.md)
- [A watch that resumes late at a lone store on an old disk skips changes](late_resume_at_old_lone_disk_skips_changes.md)
- [With only the API, a cache misses a restore of etcd that is followed by new writes and a compaction](compaction_hides_etcd_restore.md)
- [During the upgrade, a paged list of namespaces holds some twice](old_cache_repeats_namespaces.md)
- [A cache that keeps running resumes a watch across the end of an etcd override, until it next looks for the resource](running_cache_resumes_across_return.md)
- [After a restore of etcd without the bump, a Resign from the lost history ends a new leadership](lost_leader_resigns_for_successor.md)
- [A cache with two kube-apiservers resumes a watch across the end of an etcd override](resume_across_return_at_second_apiserver.md)
- [After a restore that undoes a move, running caches list no objects](restore_before_move_lists_nothing.md)
- [A write that mends one item's null can store a new null in another](stored_null_moves_to_other_item.md)
- [With only the API, a cache whose watch opens inside a transaction loses the rest of it for good](watch_inside_revision_loses_its_rest.md)
- [With only the API, a watcher misses a version if the cache's watch moves inside a transaction](moved_watch_skips_rewritten_version.md)
- [With only the API, a watcher missed a version if kube-apiserver stalled inside the last transaction of an idle etcd](stalled_revision_skips_rewritten_version.md)
- [With only the API, a consistent list can show part of a transaction if two watches stop at the same change](short_watch_passes_part_of_revision.md)
- [With only the API, an exact list is taken for whole while kube-apiserver's watch cache is stuck inside its revision](list_from_stuck_watch_cache.md)
- [With only the API, a change is lost if kube-apiserver has forgotten half of its transaction](watch_cache_forgets_half_a_revision.md)
- [With only the API and Kubernetes 1.29, a resume at a new cache misses a version](replay_opens_inside_revision.md)
- [After a documented restore of etcd that undoes a move, running caches list no objects](restored_etcd_before_move_lists_nothing.md)
- [A write that mends one stored null could put another into a new item](mended_null_lets_another_in.md)

## Security

- [A program on the balancer's machine can still choose its address in the audit log](local_client_names_its_audit_address.md) (**open**)
- [A cache for a tenant with no data served another tenant's objects](empty_tenant_serves_others_objects.md)
- [A caller at the second port could choose its address in the audit log](second_port_logs_forged_source.md)
- [Any caller could choose the client address in the audit log](any_caller_names_its_audit_address.md)
- [A former client of etcd could take new secrets from a cache for 65 s](former_client_takes_later_secrets.md)
- [Stalled TLS hellos from many addresses hold up other nodes' dials](stalled_hellos_hold_up_dials.md) (**open**)
- [An offer admitted its writer after etcd no longer did](offer_outlives_etcd_access.md)
- [One GET with many headers aborted a cache in front of kube-apiserver](many_header_names_abort_cache.md)
- [A new identity header made any user with a certificate an administrator](new_group_header_is_not_removed.md)
- [Two calls by a reader aborted a member](lease_after_scan_aborts_member.md)
- [One valid job aborted caches and members](odd_job_aborts_servers.md)
- [One custom object stopped its whole kind](one_custom_object_stops_its_kind.md)
- [An authority that kube-apiserver had dropped still got in through the cache](removed_authority_stays_trusted.md)
- [An authority that was commented out of `--ca` stayed trusted](commented_out_authority_stays_trusted.md)
- [A user whom a webhook denies read secrets at the cache](denying_webhook_is_skipped.md)
- [An edge lent a reader its right to secrets](edge_lends_right_to_secrets.md)
- [A client that was shut out started new watches on an open stream](shut_out_client_starts_new_watches.md)
- [One Txn of value compares stopped all writes](value_compares_stall_store.md)
- [One read-only Txn took gigabytes](read_txn_takes_gigabytes.md)
- [Any certificate could take a member's memory](node_fills_member_memory.md)
- [A stalled audit log let a stranger take the cache's memory](stalled_audit_log_takes_memory.md)
- [Passed-on watches used up the descriptors, and the cache then aborted](relayed_watches_use_up_files.md)
- [Callers without credentials got the metrics through a front proxy](front_proxy_opens_metrics.md)
- [While an authority was untried, certificates that the API refused got the metrics](untried_authority_opens_metrics.md)
- [The front proxy's authority hid that a client authority had been dropped](namesake_proxy_authority_hides_drop.md)
- [A stopped kube-apiserver kept a dropped authority trusted](stopped_apiserver_keeps_dropped_authority.md)
- [An error told a node the name of another node's pod](node_is_told_of_others_object.md)
- [One HTTP/1.1 GET with colliding header names aborted a cache in front of kube-apiserver](colliding_header_names_abort_cache.md)
- [Suspected wrong answers and leaks in front of kube-apiserver](suspicions_about_the_gateway.md)
- [An authority that a namesake had replaced still got in through the cache](replaced_authority_stays_trusted.md)
- [A writer without the right to secrets could keep a secret from expiring](writer_renews_secrets_lease.md)
- [A replaced authority stayed trusted if a wrong `--ca` was written again](rewritten_ca_keeps_replaced_authority.md)
- [A dropped authority stayed trusted if `--ca` kept it in place of its namesake](ca_keeps_other_key_than_apiserver.md)
- [A malformed certificate was read in part, where Go refuses it](malformed_certificate_read_in_part.md)
- [A watch outlived kube-apiserver's timeout, and a revoked user got a later secret](watch_outlives_apiservers_timeout.md)
- [After a finished rotation, a cache took the old authority for the successor](finished_rotation_locks_out_all.md)
- [A front proxy that kube-apiserver no longer believed still read from memory](withdrawn_front_proxy_is_believed.md)
- [A slow check of the cache's proxy certificate locked out a front proxy](slow_check_locks_out_front_proxy.md)
- [Callers without a certificate could make a cache give its clients away](strangers_make_cache_shed.md)
- [Pings on a WebSocket that was not read filled a cache's memory](websocket_pings_fill_memory.md)
- [A standalone cache ignored impersonation on reads](read_ignores_impersonation.md)
- [A foreign web page could read a cache on loopback](web_page_reads_loopback_cache.md)
- [Mutex txn passes writers](mutex_txn_passes_writers.md)
- [`tidemark top` told a monitor a secret's name and contents](top_names_secrets_to_monitor.md)
- [Slash opens own keys to writers](slash_opens_own_keys_to_writers.md)
- [Revocation deletes caches own key](revocation_deletes_caches_own_key.md)
- [Writer deletes other tenants record](writer_deletes_other_tenants_record.md)
- [Tenants cache ignores writers](tenants_cache_ignores_writers.md)
- [Writer with secrets changes collections](writer_with_secrets_changes_collections.md)
- [Lock makes guarded listing](lock_makes_guarded_listing.md)
- [Planted load report moves watchers](planted_load_report_moves_watchers.md)
- [Broken link prolongs revoked watch](broken_link_prolongs_revoked_watch.md)
- [Revoked reader reviewed at cut off apiserver](revoked_reader_reviewed_at_cut_off_apiserver.md)
- [Starting member lets writer delete record](starting_member_lets_writer_delete_record.md)
- [Paused cache lets former writer in](paused_cache_lets_former_writer_in.md)
- [Paused member lets former writer revoke](paused_member_lets_former_writer_revoke.md)
- [Starting cache renews guarded lease](starting_cache_renews_guarded_lease.md)
- [Paused member lets former writer in](paused_member_lets_former_writer_in.md)
- [Writer deletes marks of waiters](writer_deletes_marks_of_waiters.md)
- [Late page aborts cache](late_page_aborts_cache.md)
- [Second event kind aborts cache](second_event_kind_aborts_cache.md)
- [Unready apiserver keeps dropped authority](unready_apiserver_keeps_dropped_authority.md)
- [Refused cache keeps dropped authority](refused_cache_keeps_dropped_authority.md)
- [Unpublished namesake keeps replaced authority](unpublished_namesake_keeps_replaced_authority.md)
- [Comparison note names secrets](comparison_note_names_secrets.md)
- [Unready apiserver keeps dropped proxy](unready_apiserver_keeps_dropped_proxy.md)
- [One accent in a comment voided the file of denied names](latin_comment_voids_revocation.md)
- [Moved secrets are unguarded](moved_secrets_are_unguarded.md)
- [After the upgrade, a tunnel to a loopback port could write](tunnel_writes_after_upgrade.md)
- [A watch outlived the authority of its certificate](removed_authority_keeps_watching.md)
- [Client certificate of cache skips writers](client_certificate_of_cache_skips_writers.md)
- [An edge took answers from a full cache whose name it denied](edge_trusts_denied_full_cache.md)
- [Writers recorded beside old member](writers_recorded_beside_old_member.md)
- [etcd port ignores files writers](etcd_port_ignores_files_writers.md)
- [Node reads others object by metrics](node_reads_others_object_by_metrics.md)
- [Deleted value is recovered](deleted_value_is_recovered.md)
- [Node reads others object by other metrics](node_reads_others_object_by_other_metrics.md)
- [SETTINGS frames stopped a member](settings_frames_stop_the_store.md)
- [SETTINGS frames stopped a cache](settings_frames_stop_a_cache.md)
- [A port without TLS lent the cache's certificate to local programs](etcd_port_lends_caches_certificate.md)
- [Client with host name skips writers](client_with_host_name_skips_writers.md)
- [Node takes controllers lease](node_takes_controllers_lease.md)
- [Refused thread aborts server](refused_thread_aborts_server.md)
- [An enormous duration aborted a server](endless_period_aborts_cache.md)
- [A proxy that named no client could write](visible_proxy_may_write.md)
- [A cache that had lost its rights kept trusting a dropped authority](unbound_cache_keeps_dropped_authority.md)
- [With `--goaway-chance` at kube-apiserver, a revoked user's watch of secrets outlives `--min-request-timeout`](goaway_prolongs_revoked_watch.md)
- [With only the API, a revoked user is shown newer objects for a second after the reviewing kube-apiserver loses etcd](revocation_missed_until_readyz_fails.md)
- [Eight paused readers of a forwarded RangeStream take 1.5 GiB of a cache's memory](forwarded_range_streams_fill_memory.md)
- [A replaced CA with no probe stays trusted while kube-apiserver cannot publish its successor](unprobed_authority_outlives_replacement.md)
- [In front of etcd, a writer that had lost its permission kept renewing a guarded object's lease](overlapping_renewals_outlive_right.md)
- [After etcd's permission for the prefix was taken from a cache and given back, any writer could change a guarded collection](regranted_cache_forgets_writers.md)
- [A cache in front of etcd that was paused sent a plain reader the secrets of a newly recorded prefix](paused_cache_shows_new_secrets.md)
- [Counts of compressed bytes told a node whether it had guessed another node's value](compressed_list_counts_confirm_guess.md)
- [Behind a cache without TLS in front of etcd, a writer that has lost its permission keeps renewing](chained_renewal_outlives_right.md)
- [A transaction that also writes shows a plain writer the secrets of a newly recorded prefix](writing_txn_shows_new_secret.md)
- [A paused cache sends a plain reader the secrets of a new prefix inside its own](paused_cache_shows_inner_secrets.md)
- [A put that overlaps a grant of etcd's permission passes a collection's `writers`](grant_lets_one_write_through.md)
- [While etcd is slow to list a lease's keys, any writer can renew that lease](slow_list_lets_any_writer_renew.md)
- [With only the API and a balancer that ends TLS, a revoked user is shown newer objects](http_balancer_hides_revocation.md)
- [With only the API, a cache goes on using a balancer that begins to end TLS, if that closes connections for other names](balancer_that_drops_other_names_stays_in_use.md)
- [With only the API, a cache accepts a balancer that ends TLS only for the cluster's name](balancer_ends_tls_only_for_clusters_name.md)
- [With only the API, a cache accepts a balancer that ends TLS for one name and imitates kube-apiserver](balancer_imitates_apiserver.md) (**open**)
- [With only the API, a cache accepted a balancer that ends TLS for one name and asks for certificates as kube-apiserver does](balancer_ends_tls_and_asks_alike.md)
- [With only the API, a cache accepted HAProxy ending TLS for one name, if nobody asked for a certificate](balancer_ends_tls_and_asks_for_nothing.md)

## Outage or memory

- [While a fifth voter is held back, a clean restart of another member stops the store](held_fifth_voter_makes_restart_an_outage.md) (**open**)
- [Beside a cache of 0.8.0, a documented restore does not end the alarm](old_cache_undoes_documented_remedy.md)
- [A pause of etcd made the second port cut its clients at a healthy kube-apiserver](second_port_cuts_at_etcd_stall.md)
- [A cache's rewrite of all keys fills an etcd with a small quota](unasked_rewrite_fills_etcd.md)
- [One TTL after an election, the leases of Events stopped the store for seconds](leases_of_events_stop_the_store.md)
- [Another client's lagging watch made a cache fall ever further behind etcd](feed_stays_behind_at_current_member.md) (**open**)
- [A reload that could not bind an address closed the running balancer](refused_reload_closes_balancer.md)
- [Moving the pods left the `kubernetes` Service with no endpoint](moving_pods_empties_service.md)
- [The new static pod stopped a cache of 0.7.0](upgrade_step_stops_old_cache.md)
- [The second port kept a leader at a frozen kube-apiserver](second_port_keeps_frozen_apiserver.md)
- [The balancer kept the clients of a full cache that froze](balancer_keeps_frozen_full_cache.md)
- [An import from etcd took time in proportion to the square of the keys](import_time_grows_with_square.md)
- [A million idle leases made writes ten times as slow, and deposed the leader](many_leases_slow_every_write.md)
- [A suspended member with slow name lookups never returned](suspended_member_with_slow_lookups_never_returns.md)
- [A Txn of serializable reads waited 10 s for a leader](serializable_txn_waits_for_leader.md)
- [A second deletion of a collection stalled its client's writes](second_deletecollection_stalls_writes.md)
- [The balancer kept a cache whose serving threads hung](balancer_keeps_cache_with_hung_threads.md)
- [A distant member never rejoined from a disk on which every id was out of date](distant_old_disk_never_rejoins.md)
- [A member that was only frozen when it was suspended stopped as removed](frozen_suspended_member_exits.md)
- [`balancer reload` loaded a file that led to no server](reload_loads_file_without_servers.md)
- [A custom resource stays at a lagging kube-apiserver, though a healthy one is at hand](custom_kind_stays_at_lagging_apiserver.md) (**open**)
- [While kube-apiserver's watch cache lags, every starting cache lists for itself](lagging_apiserver_makes_every_cache_list.md) (**open**)
- [Every cache replays an outage's changes if only the margin is out of reach](lost_margin_makes_every_cache_replay.md) (**open**)
- [A slow replay is made again by the other caches, which slows it further](slow_replay_is_made_again.md) (**open**)
- [A slow streamed list never ends while other resources are written heavily](slow_state_begins_again_for_ever.md) (**open**)
- [One later page at another cache makes etcd send the whole rest of the list](late_page_copies_rest_of_list.md) (**open**)
- [A forwarded watch that kube-apiserver holds never returns to memory](held_forwarded_watch_never_returns.md) (**open**)
- [A cache that cannot start a resource refuses its lists, and stays ready](unstarted_kind_passes_readyz.md) (**open**)
- [A cache sends a slow list of a custom resource up to six times](slow_list_is_sent_six_times.md) (**open**)
- [On Kubernetes 1.29, a resume after a long outage waits a minute, and then gets 410](older_apiserver_holds_far_resume.md) (**open**)
- [A cache that starts just after the note was deleted erases an acceptance](starting_cache_erases_acceptance.md)
- [A cache that restarts while only the events' etcd is down refuses every caller with a certificate](events_outage_hangs_restarted_cache.md) (**open**)
- [Draining a kube-apiserver behind a shared address made forwarded lists get 429 for a minute](drained_apiserver_refuses_forwarded_lists.md)
- [Restarting a wrong cache makes a cache behind it report a rollback](cured_cache_raises_rollback_alarm.md)
- [A member that had dropped its first identity ignored `member disk-lost`](emptied_member_ignores_disk_lost.md)
- [An old witness raised an alarm that the operator had settled](stale_witness_raises_settled_alarm.md)
- [A reload by `haproxy -sf` aborts the old balancer](reload_crashes_balancer.md)
- [After an upgrade, a tenant whose retired prefix had been deleted was refused](moved_tenant_is_refused_after_upgrade.md)
- [With only the API, watchers got neither a change nor 410](cut_off_watch_strands_kind.md)
- [A paused cache kept a hopeless watch for as long as that watch kept etcd from answering](hopeless_watch_starves_probes.md)
- [One runaway writer shut the others out](writer_shuts_out_others.md)
- [One client's scans delayed everybody's events](scans_delay_events.md)
- [Slow listers held up a controller](slow_listers_hold_up_controller.md)
- [One client's thousands of watches stopped everybody's lists](leaked_watches_starve_lists.md)
- [A cache undid the limit that a FlowSchema had set](flow_schema_is_ignored.md)
- [A cache stayed slow after its link had recovered](pace_never_recovers.md)
- [A host that loses its processors paced its link down to nothing](stolen_host_paces_link_to_nothing.md)
- [A watch that kube-apiserver never began to answer stayed with it](unanswered_watch_stays_forwarded.md)
- [A store that was short of processor time confirmed no writes](starved_store_confirms_nothing.md) (**open**)
- [A cache with a thin link to etcd changed member again and again](lag_on_etcd_feeds_itself.md)
- [A cache that was short of processor time blamed the store](starved_cache_blames_store.md)
- [A leader with a thin link went on leading](thin_leader_keeps_leading.md)
- [A call that was cancelled at a sick member left its key in line](sick_member_leaves_lock_key.md)
- [A distant edge could not serve a controller](remote_edge_starves_controller.md)
- [A Python watcher that worked steadily was dropped as stalled](steady_python_watcher_is_dropped.md)
- [Behind a balancer over etcd, a chained cache served no resume](balanced_etcd_strands_chained_cache.md)
- [A cache whose etcd user was limited to its own prefix could not write its record](limited_user_cannot_claim_prefix.md)
- [In an empty store, one list under a mistyped prefix stopped the right caches](mistyped_prefix_stops_right_caches.md)
- [The reads that waited for a starting cache counted twice](waiting_reads_count_twice.md)
- [Snapshots from a member of 0.5.0 left a cache refusing reads, with no advice](old_snapshot_strands_cache.md)
- [Behind a proxy that deals calls out to three caches, a cache does not get ready](dealing_proxy_keeps_cache_unready.md)
- [The controller manager and the scheduler died in an outage of the caches](outage_of_caches_ends_scheduler.md)
- [A closed socket held a moved client on a lossy link](closed_socket_holds_moved_client.md)
- [In the first seconds without etcd, lists at `resourceVersion=0` were refused](first_seconds_without_etcd_refuse_stale_lists.md)
- [A harmless crowd excused a later sickness](harmless_crowd_excuses_sickness.md)
- [A flood of TLS handshakes delayed open watches by seconds](handshakes_delay_watches.md)
- [An idle cache held dials for 5 s while their neighbours were slow](slow_neighbours_hold_dials.md)
- [The balancer closed all connections of a cache that was only overloaded](balancer_cuts_overloaded_cache.md)
- [The balancer closed all connections of a cache whose link was full](balancer_cuts_cache_on_full_link.md)
- [Dials waited in the balancer for a slow cache while the others were idle](dials_wait_for_slow_cache.md)
- [One address's silent connections held up the dials of all others](one_address_fills_dial_window.md)
- [Right after a reload, the command that moves nodes found no earlier worker](drain_fails_right_after_reload.md)
- [After a reload, the balancer never closed the dials that it had sent to a frozen cache](reload_sends_dials_to_frozen_cache.md)
- [Two stray clients doubled a sick cache's rest](stray_clients_double_the_rest.md)
- [An overloaded cache did not know that it was behind with its handshakes](unnumbered_dials_are_never_closed.md)
- [Behind the balancer, the watchers of a cache that had been unreachable heard nothing more](silent_behind_balancer.md)
- [A killed cache went on accepting dials, and then reset them](dying_cache_resets_dials.md)
- [In front of etcd, a cancelled Lock call left its key](cancelled_lock_leaves_key.md)
- [Behind a balancer, a Lock call failed that a stopping etcd member had granted](balanced_stop_fails_granted_lock.md)
- [Lock calls that had waited at a cache left their connections open](lock_waiters_leak_connections.md)
- [When a proxy went back to its first etcd member, a granted Lock call failed](failback_fails_granted_lock.md)
- [Two overruled members that have restarted wait for each other](two_restarted_overrules_wait_for_each_other.md)
- [A removed member that booted stopped a healthy store](removed_member_stops_the_store.md)
- [Advice on another overrule hid whom a member waited for](advice_on_rival_hides_missing_voter.md)
- [The old disk of a founder that had rejoined stopped the store](old_disk_stops_the_store.md)
- [The old disk of a founder stops a member that has restarted](old_disk_stops_restarted_member.md)
- [A founder's old disk stops the store if a second founder was removed](removed_second_founder_stops_the_store.md)
- [After a choice of histories was swapped, the kept one issued the other's revisions](swapped_choice_repeats_the_skip.md)
- [In one seed of the simulation, a store grows too slowly](simulated_cluster_grows_too_slowly.md)
- [A founder with the only copy advised emptying it, for a member that was gone](founder_objects_to_member_that_is_gone.md)
- [The way to keep a majority's writes lacked its last step](majority_waits_for_emptied_founder.md)
- [With a TCP balancer as its upstream, a cache failed every write](balanced_caches_refuse_writes.md)
- [With a TCP balancer as its upstream, a cache failed locks and large reads](balancer_fails_locks_and_ranges.md)
- [Behind a proxy that deals calls out, a cache failed the watches that it passes on](dealing_proxy_fails_passed_on_watches.md)
- [With small values, a cache took a tenth more memory than the sizing rule gives](small_values_pass_sizing.md)
- [After a move, a cache that started with a new kind listed nothing](read_only_store_stops_caches_lists.md)
- [On a read-only store, a cache that could not record the defaults listed nothing](read_only_store_stops_gateway.md)
- [Nothing counted unread answers of up to 32 KiB](unread_small_answers_are_not_counted.md)
- [Large gzipped requests waited for each other's memory](gzipped_requests_wait_for_each_other.md)
- [A woken leader that was killed while it still led never joined an overrule](killed_woken_leader_claims_writes.md)
- [A woken leader that was restarted never joined an overrule](restarted_woken_leader_claims_writes.md)
- [The overruled member never rejoined after it lost its log](founder_without_log_never_rejoins.md)
- [One slow follower that fetched a snapshot set the pace of all writes](slow_fetch_throttles_writes.md)
- [A restored store of five could not remove two lost members](restore_of_five_cannot_drop_two.md)
- [A stray made founders exit as removed](stray_removes_founder.md)
- [A restored member took neither a removal nor an overrule](restore_stuck_after_member_remove.md)
- [A leader that woke after an overrule never rejoined](woken_leader_claims_writes.md)
- [In front of an etcd with TLS, a restarted cache served no resume](tls_etcd_blocks_resumes.md)
- [A burst of large puts deadlocked their connection](large_puts_freeze_connection.md)
- [One large damaged value made every backup fail](backup_of_large_damaged_value.md)
- [A leader with a stalled disk never handed over](stalled_leader_keeps_leading.md)
- [A replacement with its predecessor's name was dialled at the old URL](replaced_under_same_name.md)
- [Caches do not follow a member that moves and keeps its id](caches_lose_members_that_move.md)
- [A cache's feed never opens over a long link](feed_never_opens_on_slow_link.md)
- [After a cache restarts on a full network link, its clients' dials can keep its own feed from the store, so that none becomes fresh](reconnects_starve_the_feed.md)
- [One large value on a slow link cut a member off for good](large_entry_on_slow_link.md)
- [A new member on a thin link never finished its copy](member_never_joins_on_thin_link.md)
- [On a link of a few Mbit/s, one large write takes an edge out for a minute](edge_stuck_on_thin_link.md)
- [A slice that grew after it was fetched filled an edge](growing_slice_fills_edge.md)
- [A cache that had followed etcd to new addresses stayed down after an assumed restore](assumed_restore_strands_moved_cache.md)
- [Leads about the feed, resumes and slow readers](leads_about_the_feed.md)
- [An edge that was slower than its feed grew without limit](slow_edge_hoards_events.md)
- [A cache that had lost etcd kept every event of kube-apiserver](cut_off_cache_hoards_events.md)
- [A cache whose kube-apiserver was down kept every change of etcd](cache_without_apiserver_hoards_events.md)
- [A kube-apiserver that shut down behind a balancer stopped services for a minute](draining_apiserver_stalls_services.md)
- [For a minute, a cache went by a kube-apiserver that another had replaced](draining_apiserver_keeps_old_flags.md)
- [A selectable field with an odd name made every read of its kind fail](odd_selectable_field_holds_kind.md)
- [Watchers stayed silent while kube-apiserver refused both a list and a change](unshown_change_silences_watchers.md)
- [A removal counted a voter that was stuck](remove_counts_stuck_voter.md)
- [A new member was ready before it voted](ready_member_has_no_vote.md)
- [After a restore, empty members joined the former history](restore_with_forgotten_member.md)
- [A quick move of all members leaves a cache without its store](caches_miss_quick_move.md)
- [A cache does not follow the overrule of a member of 0.3.0](overrule_during_upgrade.md)
- [Caches did not follow a second overrule after the first one's founder had died](second_overrule_strands_caches.md)
- [Caches stayed with a second overrule that had given way to the first](losing_overrule_strands_caches.md)
- [A stream with passed-on watches hung with no error](passed_on_watches_hang.md)
- [SIGTERM to an etcd member with TLS ended passed-on watches for good](etcd_restart_ends_watches.md)
- [A cache behind two caches stays down after both start over](cache_behind_two_caches_stays_down.md)
- [A Lock call waited at a cut-off member, and blocked the lock](lock_waits_at_cut_off_member.md)
- [A cancelled retry of a Lock call keeps its place while a member's release is old or unknown](cancelled_retry_keeps_its_place.md)
- [After an overrule, `member replace` left the store with one voter](replace_after_overrule_gives_no_vote.md)
- [A failed import left etcd read-only when its member died](failed_import_leaves_etcd_read_only.md)
- [A move that failed could leave its source read-only](failed_move_leaves_source_read_only.md)
- [When a member crashed, the keys of the Lock calls that waited there blocked the lock](lock_key_outlives_its_call.md)
- [After a proxy's reload, a cache fails a Lock that etcd has granted](proxy_reload_fails_granted_lock.md)
- [After a proxy's reload, a Lock without a lease waited behind its own key](reload_doubles_lock_without_lease.md)
- [Writes at a cut-off cache failed after 10, 21, 31, 42 and 52 s](writes_queue_behind_dials.md)
- [In front of a busy etcd, a cache that was paused for about 15 s refuses reads for up to a minute more](paused_cache_never_catches_etcd.md)
- [On a thin link, catching up with etcd in segments took twice as long](segments_crowd_thin_link.md)
- [A starved cache kept its watchers without any proof](starved_cache_keeps_watchers.md)
- [A sick cache kept its clients](sick_cache_keeps_clients.md)
- [A caller with no certificate counted as a cache's client](health_checks_steer_the_shedder.md)
- [A pause of the store sent watchers from cache to cache](store_pause_scatters_watchers.md)
- [An edge held all damaged values once for each node](damaged_values_multiply_on_edge.md)
- [One client's stalled lists froze an edge's passed-on reads](stalled_lists_freeze_edge.md)
- [Cancelled Txns kept a member's cores busy for minutes](cancelled_reads_stop_edges.md)
- [One full cache that was not ready made every wide read on an edge wait 15 s](unready_full_cache_holds_wide_reads.md)
- [An edge waits longer for each frozen member](lanes_lose_patience.md)
- [An idle edge stays on a frozen member](idle_edge_stays_on_frozen_member.md)
- [A cache with an empty prefix falls behind](empty_prefix_starves_cache.md)
- [A distant member never got its vote under load](distant_member_never_votes.md)
- [A follower with a stalled disk stopped serving after an election](stalled_follower_stops_serving.md)
- [A member with a stalled disk held its clients after SIGTERM](stop_on_stalled_disk_holds_clients.md)
- [A member that never started blocked the restart of a lone store](unstarted_member_blocks_restart.md)
- [Two caches that name each other refuse a restore](caches_in_a_ring_refuse_restore.md)
- [A cache with a wider prefix does not start while one of two caches is down](wider_cache_needs_both_upstreams.md)
- [A watch got 429 at every resume](mixed_encodings_stall_watch.md)
- [One misshapen pod under another prefix failed every node](moved_pods_fail_all_nodes.md)
- [One damaged secret failed other lists on an edge](damaged_secret_fails_others_on_edge.md)
- [A burst of pods with 31 labels stopped all consistent reads](labels_under_the_limit_stall_cache.md)
- [Writes through a cache made its edges refuse lists](writes_through_cache_stall_its_edges.md)
- [Passed-on writes escaped every budget while the member was paused](passed_on_writes_escape_budget.md)
- [An unread passed-on watch held 8.8 MiB and counted as 256 KiB](unread_passed_on_watches_take_memory.md)
- [Each WebSocket watcher kept its own copy of a large event](websocket_watchers_copy_events.md)
- [A selector of 14 KB made a watch take 297 KB](selectors_multiply_watch_memory.md)
- [Requests that were going to be refused took 9 MB on each connection](unanswered_streams_take_gigabytes.md) (**open**)
- [A starting cache added gigabytes to etcd's heap](large_values_multiply_etcd_memory.md)
- [One node's watches of long names used up an edge](one_node_uses_up_edge.md)
- [One slow reader took a cache's whole share of large reads at a member](one_reader_takes_caches_share.md)
- [Unread answers of up to 2 MiB were never reset](unread_answers_never_reset.md)
- [A storm reset the lists of clients that were only short of CPU](storm_resets_live_readers.md)
- [One pod's row blocked a serving thread](one_pod_table_hangs_cache.md)
- [Stalled anonymous uploads held up every other anonymous request](unfinished_requests_hold_up_strangers.md)
- [Silent connections locked out clients that have certificates](silent_connections_fill_server.md)
- [A burst of requests delayed a ping past our dialer's patience](burst_of_requests_delays_ping.md)
- [A large write failed with PROTOCOL_ERROR](large_write_gets_protocol_error.md)
- [A member could not move to its removed namesake's URL](member_cannot_move_back.md)
- [After an interrupted overrule on the longest log, the store stays down](interrupted_overrule_never_rejoins.md)
- [An overrule asked its own member, and was refused](overrule_asks_itself.md)
- [Members that kept later writes never served again](kept_writes_never_served.md)
- [An interrupted overrule counted as a lost disk](interrupted_overrule_counts_as_lost_disk.md)
- [Adding an authority of the same name refused the old one's clients](added_authority_locks_out_all.md)
- [A slow admission webhook kept WebSockets from opening](slow_webhook_fails_upgrades.md)
- [New members made a starting cache of 0.4.0 fail every node](old_cache_fails_all_nodes.md)
- [With new members, a starting cache of 0.4.0 fails every node after two bad writes to a pod](old_cache_fails_nodes_after_two_damages.md)
- [Before members of 0.4.0, a new edge does not finish a list of often-written pods without a spec](edge_never_lists_specless_pods.md)
- [An edge serves at most 16 kinds by owner](seventeenth_owned_kind_is_too_wide.md)
- [Another, frozen kube-apiserver silenced a custom kind for 14 s](frozen_apiserver_holds_custom_kind.md)
- [A quick rolling restart makes a cache compare its whole state](rolling_restart_stops_reads.md)
- [A busy cache still compared its state after a rolling restart](busy_cache_misses_rolling_restart.md)
- [Writes through a cache wait while it compares its state](writes_wait_for_comparison.md) (a cost, and no bug)
- [An empty member joined an interrupted overrule](empty_member_joins_abandoned_overrule.md)
- [After an interrupted overrule, an empty member does not bring the store back](abandoned_overrule_waits_for_empty_member.md)
- [A retired machine kept its namesake's place](retired_machine_keeps_the_place.md)
- [A damaged pod in protobuf without a type failed every node](untyped_protobuf_loses_good_version.md)
- [Damaged protobuf that names no kind fails all readers of its collection](untyped_protobuf_of_other_kinds.md)
- [The daily renewal signed with an authority that no client trusted yet](timer_signs_with_untrusted_authority.md)
- [Behind a balancer, a request with a token waited for ever at a frozen kube-apiserver](token_waits_at_frozen_apiserver.md)
- [After a restore, a cache that is cut off from the store refuses resumes that it should pass on](cut_off_cache_refuses_resumes_after_restore.md)
- [Behind a proxy, waiting Lock calls stopped a cache's writes and renewals](lock_waiters_stop_caches_writes.md)
- [Behind a proxy, one passed-on watch too many silenced its whole stream](watch_beyond_proxy_limit_silences_stream.md)
- [After starting over in front of etcd, a cache held resumes for a minute](refilled_cache_holds_resumes.md)
- [A cache that took longer than its peers to start over counted as sick](refilling_cache_counts_as_sick.md)
- [A rolling restart sent crowds of clients to one cache](drain_sends_a_crowd.md)
- [Healthy caches swamped a slow one with their clients](healthy_caches_swamp_one_on_trial.md)
- [A cache on a busy host left its link nearly idle](stalls_idle_the_link.md)
- [A near client was sometimes held to the pace of far ones for many seconds](near_client_stays_paced.md)
- [One answer without peers gave a sick cache its full weight back](empty_answer_heals_sick_cache.md)
- [A few new clients kept sick caches from giving their watchers away](few_new_clients_excuse_sick_caches.md)
- [Edges crowded one member, and then moved in the middle of a storm](edges_crowd_one_member.md)
- [A controller waited for the slowest full cache](controller_waits_for_slowest_cache.md)
- [Clients that left a cache with a bad link were sent back to it](clients_leave_before_balancer_knows.md)
- [Edge keeps a base for each event](edge_keeps_a_base_for_each_event.md)
- [Bases of short lived directories fill memory](bases_of_short_lived_directories_fill_memory.md)
- [Kept values outrun the history limit](kept_values_outrun_the_history_limit.md)
- [Late pages keep uncounted indexes](late_pages_keep_uncounted_indexes.md)
- [Edge resets long namespace list](edge_resets_long_namespace_list.md)
- [Forwarded ranges use up ports](forwarded_ranges_use_up_ports.md)
- [Forwarded answers that a client left unread stayed for good](unread_forwarded_lists_stay.md)
- [Many watched kinds starve probes](many_watched_kinds_starve_probes.md)
- [Withdrawn right delays every list](withdrawn_right_delays_every_list.md)
- [Waiting lists fill priority level](waiting_lists_fill_priority_level.md)
- [HAProxy ignored every weight between 0 and 100%](balancer_ignores_partial_weights.md)
- [The shipped balancer cut a session whose command was slow to read](balancer_cuts_paused_upload.md)
- [The shipped balancer cut a session whose client was slow to read](balancer_cuts_paused_reader.md)
- [Gets that a client left unread took gigabytes](unread_gets_take_gigabytes.md)
- [Stranger writes to audit log](stranger_writes_to_audit_log.md)
- [Writers in line never win](writers_in_line_never_win.md)
- [Unread namespace lists take memory](unread_namespace_lists_take_memory.md)
- [Edge resumes at cut off cache](edge_resumes_at_cut_off_cache.md)
- [Lagging member holds up slices](lagging_member_holds_up_slices.md)
- [Edge stays with late member](edge_stays_with_late_member.md)
- [Cache stays at second slow member](cache_stays_at_second_slow_member.md)
- [Starting cache runs lock itself](starting_cache_runs_lock_itself.md)
- [Late forwarded watch holds stream](late_forwarded_watch_holds_stream.md)
- [Dead member holds starting gateway](dead_member_holds_starting_gateway.md)
- [Forwarded watches stay at cut off apiserver](forwarded_watches_stay_at_cut_off_apiserver.md)
- [Long watch stays at lagging apiserver](long_watch_stays_at_lagging_apiserver.md)
- [Busy level makes apiserver look dead](busy_level_makes_apiserver_look_dead.md)
- [A brief lag kept a cache unready for 40 s](brief_lag_keeps_cache_unready.md)
- [A name's dead first address hid the others](dead_first_address_hides_the_rest.md)
- [A sick cache sent its clients to a peer that had no seats for them](sick_cache_sheds_to_full_peer.md)
- [Stalled member is left behind at election](stalled_member_is_left_behind_at_election.md)
- [Leader behind shared uplink stays](leader_behind_shared_uplink_stays.md)
- [Distant member is sick after suspension](distant_member_is_sick_after_suspension.md)
- [Catching up holds two histories](catching_up_holds_two_histories.md)
- [Stalled member gets a megabyte per heartbeat](stalled_member_gets_a_megabyte_per_heartbeat.md)
- [Unfinished bodies stop heartbeats](unfinished_bodies_stop_heartbeats.md)
- [New owner fails running caches](new_owner_fails_running_caches.md)
- [Upgrade walks specless versions](upgrade_walks_specless_versions.md)
- [Label redirects without authority](label_redirects_without_authority.md)
- [The container image could not be built](image_lacks_included_file.md)
- [An operator's limit slowed another cache's feed](limit_slows_other_caches_feed.md)
- [A limit on bytes burned cores](limit_on_bytes_burns_cores.md)
- [Lists that a limit had paused held everybody's seats](limited_lists_hold_all_seats.md)
- [Vouched object is damaged after upgrade](vouched_object_is_damaged_after_upgrade.md)
- [Old member gets vote and aborts](old_member_gets_vote_and_aborts.md)
- [The import of a lone store made a good object unreadable](import_makes_good_object_unreadable.md)
- [Burst of renewals fills member](burst_of_renewals_fills_member.md)
- [Slow first list never ends](slow_first_list_never_ends.md)
- [Unfinished messages filled a member's memory](unfinished_messages_fill_member.md)
- [Repeated headers multiplied a cache's memory](repeated_headers_multiply_memory.md)
- [Unread answers to writes stopped other nodes' writes](unread_write_answers_stop_other_nodes.md)
- [Unread watches kept old events for good](unread_watches_keep_old_events.md)
- [Removals hold up large writes](removals_hold_up_large_writes.md)
- [Unchanged values take gigabytes](unchanged_values_take_gigabytes.md)
- [Defaults multiply one write](defaults_multiply_one_write.md)
- [Small patches hold up gets](small_patches_hold_up_gets.md)
- [One write takes gigabytes](one_write_takes_gigabytes.md)
- [Empty containers take gigabytes](empty_containers_take_gigabytes.md)
- [Edge stays at member that hears nothing](edge_stays_at_member_that_hears_nothing.md)
- [A watcher that had left kept its seat](departed_watcher_keeps_its_seat.md)
- [Put stores time that go refuses](put_stores_time_that_go_refuses.md)
- [Duplicates take gigabytes](duplicates_take_gigabytes.md)
- [After an overrule and the replacement of both lost members, keeping the old history with `tidemark resolve` stops the whole store](resolve_sticks_after_replacements.md)
- [`tidemark backup` hangs if its member freezes during the download](backup_hangs_at_frozen_member.md)
- [A paused follower stops a busy client's updates for over 10 s, although its cache has moved to another member](frozen_member_keeps_writers_seats.md)
- [A new forwarded watch goes to a paused member that the cache has left, and stops every watch of its stream](forwarded_watch_goes_to_old_member.md)
- [An edge keeps returning to a member behind a thin link, and refuses reads each time](edge_returns_to_thin_link.md)
- [With only the API, a cache that can open no new connection stays ready, and its watchers get no more changes](refused_dials_silence_watchers.md)
- [Turning on etcd's authentication stops a running cache whose prefix is still empty](enabled_auth_stops_empty_cache.md)
- [A cache that was given another etcd user's certificate stays down once the old user is deleted](cache_keeps_deleted_etcd_user.md)
- [After the way back from an import, a cache that kept running refused consistent reads](way_back_strands_running_cache.md)
- [A cache sends only ten of a client's writes at a time if the objects have about 20 KB of small maps](medium_writes_go_ten_at_a_time.md)
- [With only the API, a kube-apiserver that freezes during a comparison leaves watchers without changes for 73 s, and then they get 410](freeze_during_comparison_silences_watchers.md)
- [With only the API, a full priority level holds back the events of custom resources while the cache stays ready](busy_level_silences_custom_watchers.md)
- [With only the API, a resource whose list takes 90 s is listed again and again if it changes once a second](slow_list_of_changing_kind_never_ends.md)
- [Behind two caches in front of etcd, a writer's Lock and Campaign are refused](chained_cache_refuses_locks.md)
- [After a kind is added, a cache refuses a writer's revocation of its own lease](new_kind_forbids_revocations.md)
- [After `member add`, a writer cannot revoke its own lease](added_member_forbids_revocations.md)
- [When every disk is slow, members take their own for stalled and refuse their clients](slow_disks_stop_followers.md)
- [One follower's slow disk stops the reads of caches that have no object yet](slow_follower_stops_empty_cache.md)
- [`backup --history` can choose the member whose disk has stalled, and waits for that disk](copy_of_history_waits_for_stalled_disk.md)
- [While etcd is full, a resource that has returned from another etcd cannot be listed](full_etcd_holds_returned_kind.md)
- [While an admission webhook is down, a new group header costs callers their groups](failed_review_drops_callers_groups.md)
- [An upgraded member takes several times `--history-bytes`, far past the sizing rule](upgrade_inflates_history.md)
- [After an export, an object that the store served fails every list of its kind](export_makes_good_object_unreadable.md)
- [A member whose disk stalls while it is cut off keeps its watches open and silent, and a lock is never passed on](cut_off_and_stalled_member_keeps_watches.md)
- [A member that needs a snapshot does not notice its stalled disk, and a third of all direct writes time out](stall_during_snapshot_goes_unnoticed.md)
- [A cache under steady writes took a minute to stop](busy_cache_stops_late.md)
- [Many gets silenced their connection's watch](many_gets_silence_watch.md)
- [A raised limit left watches paused](raised_limit_leaves_watches_paused.md)
- [After a plain restart of a full etcd, a cache refuses the deletions that would make room](full_etcd_refuses_deletes_after_restart.md)
- [With the rights in etcd that the manual lists, a plain power cut stops leader election until an operator acts](restart_stops_leader_election.md)
- [With only the API, a list that names the latest change's revision waits for two proofs, and fills its priority level meanwhile](lists_at_latest_revision_hold_seats.md)
- [A client that sent writes and read nothing filled a server's memory](unacknowledged_writes_fill_memory.md)
- [While etcd answers in over a second, a plain reader's forwarded watch gets one message for each round trip](slow_etcd_starves_readers_watch.md)
- [Once a lone store has restarted, its caches cancel watches from the present, and `etcdctl lock` fails](restarted_lone_store_cancels_current_watch.md)
- [After a burst on its own link, an edge stays with a late member and refuses reads for minutes](burst_keeps_edge_at_late_member.md)
- [Resumes stall behind two caches that name each other](ring_of_caches_stalls_resumes.md)
- [While controllers fight over a CRD's annotation, forwarded watches of its kind get no events](busy_crd_holds_forwarded_events.md)
- [A snapshot that does not fit takes the log's room, and stops members whose disks are not full](failing_snapshot_stops_members.md)
- [With only the API, the changes that wait to be published are not bounded in bytes](held_back_changes_are_unbounded.md)
- [Idle watchers of namespaces stall a cache for seconds after a large deletion](namespace_watchers_stall_cache.md)
- [A watcher over HTTP/1.0 that announces a body and leaves without sending it keeps its seat](watcher_with_unsent_body_keeps_its_seat.md)
- [With only the API, a cache takes one change of a claim or a service for each round trip, and falls behind](busy_claims_fall_behind.md)
- [With only the API, no watch resumes while etcd is down, though kube-apiserver resumes it](etcd_outage_refuses_resumes.md)
- [In front of kube-apiserver, resumes whose events never come get 429 without end](failing_fetch_holds_gateways_window.md)
- [A member that has no room for the snapshot that it needs takes writes and never answers them](failing_fetch_swallows_writes.md)
- [Each idle watcher of namespaces takes megabytes while namespaces come and go](namespace_watchers_keep_own_windows.md)
- [A resume whose events never come gets 429 for as long as nobody writes](unfetchable_past_is_retried_for_ever.md)
- [A cache that started late in a mistaken history refuses every watch once the first history returns](late_cache_refuses_returned_history.md) (**open**)
- [In front of etcd, a Lock call that is cancelled during an outage keeps its place, and then blocks the lock](outage_keeps_cancelled_lock_call.md)
- [If the first history goes on after an overrule, running caches refuse every watch](undone_overrule_expires_all_watches.md)
- [In front of etcd, a cache whose tenant has no objects left stops serving after an outage](outage_stops_emptied_prefix.md)
- [An idle cache keeps its peak of memory](idle_cache_keeps_its_peak.md)
- [With only the API and a small window, one reset can keep a cache listing a busy kind again and again](one_reset_keeps_watch_moving.md)
- [Behind the shipped HAProxy, kubelets hear of their cache's death after 31 s](dead_cache_holds_kubelets.md)
- [A client with one stream for each watch hangs at 10,000 watches](many_watch_streams_block_client.md)

## Needless "too old"

- [A cache in a pod dropped a slow but steady watcher](cache_in_pod_drops_steady_watcher.md)
- [A busy kube-apiserver is taken for one that has forgotten the past](busy_apiserver_counts_as_forgetful.md) (**open**)
- [A slow access review turns a resume that memory could serve into a 410](slow_review_expires_resume.md) (**open**)
- [A pause of kube-apiserver makes a restarted cache give up the past](pause_discards_pending_past.md) (**open**)
- [After an upgrade, a slow or refused comparison counts as a difference](slow_comparison_makes_informers_relist.md) (**open**)
- [The upgrade from Kubernetes 1.33 to 1.34 makes every kubelet relist](upgrade_relists_pods_that_do_not_differ.md) (**open**)
- [One client's old resume makes a new cache refuse the past that its peer has](old_resume_hides_peers_past.md) (**open**)
- [A cache that copies one which a compaction has overtaken cancels watches from the future](copy_of_overtaken_cache_cancels_future_watches.md) (**open**)
- [With only the API, three dials that meet a restarted kube-apiserver make a cache refuse resumes for good](three_dials_expire_resumes.md) (**open**)
- [An outage of etcd can make informers relist although kube-apiserver's build never changed](outage_records_unnamed_build.md) (**open**)
- [After an election of etcd, a new connection hid that a member had kept running](new_connection_hides_survivor.md)
- [With only the API, a resume from just before a kind's first change got 410](first_change_expires_resume.md)
- [Where etcd's metrics are at another port, the upgrade from 0.7.0 expires a resume](upgrade_with_split_ports_expires_resume.md) (**open**)
- [Beside a cache of 0.7.0, a restore without the bump makes resources wait for a second acceptance](old_cache_makes_resource_wait_after_restore.md) (**open**)
- [A watch that left during a backlog ended at a large revision](leaving_watch_ends_at_large_revision.md)
- [One failed read of a gap in etcd's past made later resumes "too old"](failed_gap_expires_later_resumes.md)
- [After a restore, watches of events that lie in another etcd got 410 for good](restore_expires_events_of_other_etcd.md)
- [After a restore, watches of other passed-on kinds that lie in another etcd get 410](restore_expires_other_kinds_of_other_etcd.md)
- [After a restore, a cache without the main etcd answers 410 to watches of kinds in another etcd](cut_off_cache_expires_other_etcd.md)
- [While definitions differed, a wide read at an edge could never watch](edge_refuses_wide_watch_while_definitions_differ.md)
- [After the way back from an import, a running cache refused every resume](way_back_from_import_expires_resumes.md)
- [An idle store compacted a revision that had just been current](idle_store_compacts_current_revision.md)
- [A cache that had followed a restore cancelled every etcd watch from a future revision](future_watch_cancelled_after_restore.md)
- [One stale client made every informer of its kind list again](one_old_resume_expires_all.md)
- [One controller's old resume made all agents list again](one_old_resume_fails_the_agents.md)
- [A restarted cache reached back only half as far](restart_halves_the_window.md)
- [Behind a new cache, one old resume made all later ones too old](old_resume_closes_chained_past.md)
- [After a restore of etcd, a chained cache got no second page of keys outside its prefix](later_pages_refused_behind_a_cache.md)
- [A chained cache took a failed fetch upstream for a compaction](chained_cache_takes_failure_for_compaction.md)
- [A fresh resume got 410 when the cache that it waited on started over](waiting_resume_told_too_old.md)
- [A reset during the copy is taken for a restore](reset_while_filling_taken_for_restore.md)
- [In front of etcd, a restarted cache answers every resume with 410 after 20,000 revisions, which is 7 s at 3,000 writes a second](etcd_outage_expires_all_resumes.md)
- [In front of kube-apiserver, every informer of pods lists again after an outage that its watch cache still covered](replay_falls_seconds_short.md)
- [In front of kube-apiserver, a slow cache with a backlog never catches up, and its watchers hear nothing for minutes](slow_gateway_never_catches_up.md)
- [A watcher of one namespace or object that has missed nothing gets 410 after a minute](quiet_resume_expires_after_a_minute.md)
- [A record of definitions that was copied to another etcd expired every watch](mirrored_record_expires_all_watches.md)
- [A cache that refuses every read for its mistyped prefix keeps the others' watches from resuming](refusing_cache_disputes_for_good.md)
- [A backlog's chunks ended where no watch could resume](chunk_ends_inside_revision.md)
- [By default the window grew with the data and the store's history did not](history_shorter_than_window.md)
- [A state that took over a minute to read could never be followed](long_initial_state_never_follows.md)
- [An edge refused the resume of an idle slice](edge_refuses_resume_of_idle_slice.md)
- [Watches with nothing to read got 410 when other writes overflowed the window](quiet_watch_falls_out_of_window.md)
- [A cache that followed a restore late refused revisions of the new history](late_cache_refuses_new_history.md)
- [In front of an idle etcd, a watch from the current revision was cancelled](watch_at_compacted_head.md)
- [Behind another cache, a continue token expired with that cache's window](pages_expire_behind_a_cache.md)
- [A cache told a waiting read that its revision was compacted](queued_read_told_compacted.md)
- [After a restore of etcd, a cache served no old page](no_old_pages_after_etcd_restore.md)
- [After a restore, a cache passed no later page on to kube-apiserver](gateway_pages_expire_after_restore.md)
- [One client's wide list expired another's small token](wide_list_expires_small_token.md)
- [A client that accepted zstd could not resume a quiet key](zstd_client_cannot_resume.md)
- [An upgrade expires the watches of an unchanged definition](upgrade_expires_unchanged_definition.md)
- [Two tenants whose names differ only in `/` and `_` shared a record](tenants_share_a_key.md)
- [In front of kube-apiserver, two prefixes that differed only in `/` and `_` shared a record](prefixes_share_a_key.md)
- [A member that catches up by a snapshot cancels its quiet watches](snapshot_cancels_quiet_watch.md)
- [An idle owner gets 410 after a compaction in a member's first 100 ms](new_member_forgets_idle_owner.md)
- [A cache that was paused expires watches with nothing to read](paused_cache_expires_quiet_watch.md)
- [For two minutes after a restore that raises etcd's revision by only a million, watches from new lists get 410](proper_restore_expires_new_revisions.md)
- [In front of etcd, a quiet watch from exactly the window's floor was cancelled](quiet_watch_at_floor_is_cancelled.md)
- [The member of an interrupted overrule does not join a later one](abandoned_overrule_misses_the_next.md)
- [One damaged pod made all idle nodes list again](damaged_pod_expires_idle_nodes.md)
- [Tiny writes to one key pushed out all history](tiny_writes_empty_history.md)
- [In front of kube-apiserver, a state that was read slowly could never be followed](slow_state_never_follows_gateway.md)
- [In front of kube-apiserver, watches with nothing to read got 410 when other writes overflowed the window](quiet_watch_falls_out_at_gateway.md)
- [After a restore to before a change of defaults, every second page got 410](restore_before_new_defaults.md)
- [A watch that resumed just as the collections changed got 410](resume_during_apply_expires.md)
- [In a quiet store that is not the cache's, watches from new lists get 410 after a write of several keys](quiet_other_store_expires_watches.md) (**open**)
- [A crowd that was catching up had to list again when its cache died](backlog_rests_at_split_revision.md)
- [Long past expires short resume](long_past_expires_short_resume.md)
- [Edge behind cache expires resume](edge_behind_cache_expires_resume.md)
- [A forwarded RangeStream that ran out of time broke its client's connection](late_range_stream_breaks_connection.md)
- [Compacted replay expires other resumes](compacted_replay_expires_other_resumes.md)
- [Old resume expires reflected kind](old_resume_expires_reflected_kind.md)
- [Idle cache expires resume after changed crd](idle_cache_expires_resume_after_changed_crd.md)
- [Custom page expires at other cache](custom_page_expires_at_other_cache.md)
- [Resume without watch cache expires](resume_without_watch_cache_expires.md)
- [Unbuilt index expires resume](unbuilt_index_expires_resume.md)
- [Namespace watch expires at restart](namespace_watch_expires_at_restart.md)
- [Failed advance ends holding back](failed_advance_ends_holding_back.md)
- [Quiet resume expires behind new cache](quiet_resume_expires_behind_new_cache.md)
- [Compacted resume expires others at edge](compacted_resume_expires_others_at_edge.md)
- [Restarted cache refuses recent resume](restarted_cache_refuses_recent_resume.md) (**open**)
- [Outage makes future watches too old](outage_makes_future_watches_too_old.md)
- [Silent replayer outlasts watch cache](silent_replayer_outlasts_watch_cache.md)
- [Reset during copy expires watches](reset_during_copy_expires_watches.md)
- [Interrupted replay expires resumes](interrupted_replay_expires_resumes.md)
- [Rolling apiservers expire busy custom kind](rolling_apiservers_expire_busy_custom_kind.md)
- [Chained watch from now is too old](chained_watch_from_now_is_too_old.md)
- [A rolling restart interrupted watches for over a second](rolling_restart_interrupts_watches.md)
- [The balancer's second port cut a stopping cache's writes](second_port_cuts_stopping_caches_writes.md)
- [With only the API, a change that takes over a second to arrive stops its resource for 30 s, and then gives its watchers 410](large_change_restarts_long_watch.md)
- [With only the API, 3 s without new connections make a restarted cache refuse resumes that kube-apiserver serves](interrupted_look_back_expires_reflected_kind.md)
- [When a renewed cache's old certificate expires, its clients lose their places at locks, and their forwarded watches](renewed_certificate_drops_lock_waiter.md)
- [One reset connection expired a quiet kind's resumes](unanswered_look_back_expires_quiet_kind.md)
- [After an interrupted `collections move`, the next start of a cache made resumes fail with 410](interrupted_move_expires_watches.md)
- [With only the API, a compaction during a short loss of connections gives watchers 410, where kube-apiserver resumes them](compaction_expires_moved_watch.md) (**open**)
- [When etcd and one cache restart together, the clients of a cache that kept running have to list again](starting_cache_expires_witnessed_revisions.md)
- [With kubeadm's etcd certificate on Tidemark's store, a watch from a list is too old](kubeadm_certificate_stops_advance.md)
- [A stalled disk cancels the watches of Go clients that have every member's address](stalled_disk_cancels_go_watches.md)
- [After a change of its CRD, a new `kubectl get -w` ends at once as expired](changed_crd_expires_new_forwarded_watch.md)
- [One follower's stalled disk ends `etcdctl watch` with "no leader", although it has every address and there is a leader](stalled_member_says_no_leader.md)
- [After a plain restart of etcd, a cache behind another calls revisions too old that it has seen itself](chained_cache_expires_witnessed_revisions.md)
- [After a plain restart of etcd and its cache, those who wait for a lock or an election fail](restart_fails_lock_waiters.md)
- [On Kubernetes 1.29, after a plain restart every watch from a new passed-on list of a quiet kind is too old](restart_loops_passed_on_lists.md)
- [A new watch at a member without a leader ended its client's other watches](new_watch_ends_open_watches.md)
- [While only some kube-apiservers have dropped an etcd override, informers of that resource keep relisting](half_removed_override_expires_every_watch.md)
- [A cache that loses etcd for 3 s ends `kubectl get -w`, and its forwarded watches deliver nothing](cut_off_cache_stops_forwarded_watches.md)
- [Upgrading a cache from 0.6.0 expires resumes of quiet resources if namespaces have changed often](first_floor_expires_quiet_resume.md)
- [While a member reads a snapshot, it calls revisions compacted that the store has never compacted](catching_up_cancels_recent_resume.md)
- [A member that catches up by a snapshot cancels a quiet watch whose prefix ends in no slash](snapshot_cancels_quiet_prefix_watch.md)
- [After a plain restart of etcd, a cache cancels watches from a future revision](restart_cancels_future_watches.md) (**open**)
- [A resume gets 410 if the replay of its past takes longer than `--window-age`](slow_past_outlasts_window.md)
- [A resume was "too old" although upstream had only failed to send its events](failed_fetch_expires_resume.md)
- [With only the API, one failed probe after a CRD's change gives a later resume 410](failed_probe_expires_resume_after_changed_crd.md)
- [A later page of namespaces gets 410 although the store still has its revision](namespace_token_expires_early.md)
- [A burst of writes makes idle watches of namespaces "too old"](burst_expires_idle_namespace_watch.md)
- [A member that catches up from the log cancels a quiet watch whose prefix ends in no slash](catching_up_cancels_quiet_prefix_watch.md)
- [While a member reads a snapshot, it calls the revision of a large read that has waited compacted](queued_read_called_compacted.md)
- [A member that caught up by a snapshot made an edge answer 410](catching_up_member_expires_slices.md)
- [After a deletion elsewhere, a member that catches up by a snapshot cancels a quiet watch whose prefix ends in no slash](deletion_elsewhere_cancels_quiet_watch.md) (**open**)
- [After a restore of etcd, a cache that notices it late calls revisions of the new history too old](late_cache_expires_restored_revisions.md)
- [When a renewed cache's old certificate expires, its quiet forwarded watches are cancelled as compacted](renewed_certificate_cancels_quiet_watch.md)
- [With only the API, a later page of a custom kind gets 410 if kube-apiserver is slow for a moment](slow_review_expires_custom_page.md)
- [A list that falls inside a transaction makes a cache say that the kind lies in another etcd](list_inside_revision_looks_elsewhere.md)
- [With only the API, resets about once a second give a busy kind's watchers 410](repeated_resets_expire_watchers.md)
- [With only the API, a cache that is starting answers a later page with 410](starting_cache_expires_page.md)
- [With only the API, a custom kind's later page gets 410 if it is requested as a table](table_page_of_custom_kind_expires.md)
- [A stalled watch ended at its deadline inside a revision, and with no bookmark](deadline_ends_watch_inside_revision.md)
- [A new build of kube-apiserver makes every informer relist](patch_release_relists_fleet.md)
- [An informer keeps the defaults of a kube-apiserver that only forwarded reads have reached](forwarded_list_keeps_unrecorded_defaults.md)
- [An informer keeps a canary's defaults if its list is forwarded just after that build has left the record](relist_after_removal_keeps_canarys_defaults.md)
- [With only the API, a lost connection on an idle etcd has a kind's lists forwarded until the next write](open_seam_keeps_stale_doubt.md)
- [A quiet etcd watch is cancelled as compacted when its member restarts](restart_cancels_quiet_etcd_watch.md) (**open**)
- [Declaring a kind ends the watches of all others](new_kind_ends_every_watch.md)

## Smaller

- [An election before any cache has heard of an acceptance makes a returning cache ask for another](election_voids_acceptance.md) (**open**)
- [Helm panicked at a default update strategy that lacked its details](helm_panics_on_half_a_strategy.md)
- [`tidemark verify` passed a cache that delivered no event](verify_passes_silent_cache.md)
- [On HAProxy 3.2, a refused reload counted as done](refused_reload_counts_as_done.md)
- [The dashboard showed no latency](dashboard_shows_no_latency.md)
- [The dashboard hid a cache's first storm of relists](dashboard_hides_relist_storm.md)
- [Preflight passed an etcd with members that were too old](preflight_passes_old_etcd_members.md)
- [Preflight passed a balancer that ends TLS](preflight_passes_balancer_that_ends_tls.md)
- [An overruled member that had been suspended stayed without a name](overruled_suspended_member_stays_unnamed.md)
- [A restarting lone store refused the writes that came while it skipped ahead](restarting_lone_store_refuses_writes.md)
- [With a raised `--max-txn-ops`, a Txn of little work was refused](raised_txn_limit_refuses_small_work.md)
- [`kubectl describe` panicked on a workload with no `replicas`](describe_panics_without_replicas.md)
- [A role with a colon in its name was refused](role_name_with_colon_is_refused.md)
- [Another spelling of a quantity raised the generation](same_quantity_raises_generation.md)
- [`kubectl diff` showed a status that was not stored](diff_shows_status_that_is_not_stored.md)
- [`/scale` in protobuf failed for a workload that did not convert](scale_ignores_second_encoding.md)
- [A write to `/status` dropped its annotations](status_write_drops_annotations.md)
- [The chart's `flags` could not change a flag of its manifest](chart_repeats_flags.md)
- [A large collection could never be deleted](large_collection_is_never_deleted.md)
- [A cache's flags were judged by `--kubeconfig`, and not by its mode](refused_flag_exits_with_1.md)
- [A member with ten million objects took 20 s to exit](stopped_member_frees_its_state.md)
- [Every cache replays an outage's changes if the resumes come before the next write](paused_writers_make_every_cache_replay.md) (**open**)
- [A cache that has recovered still sends slow reads away](recovered_cache_sends_reads_away.md) (**open**)
- [While no kube-apiserver is ready, real refusals become 429](once_ready_apiserver_hides_refusals.md) (**open**)
- [A hopeless resume waits for its 410 until its cache has taken a peer's whole past](hopeless_resume_waits_for_peers_past.md) (**open**)
- [A member that was added under another's second URL kept breaking that one's streams](second_url_steals_members_stream.md)
- [An edge that had made room for a slice refused it anyway](edge_with_room_refuses_slice.md)
- [An anonymous write could get 502 where kube-apiserver had answered 403](goaway_loses_early_answer.md)
- [A later page was told to retry although its CRD had changed](page_retried_after_crd_change.md)
- [A cache with another cluster's prefix wrote its defaults there](wrong_prefix_holds_defaults.md)
- [A large object that is damaged twice fails all readers of its collection](second_damage_loses_large_version.md)
- [A full store refuses to overwrite objects with shorter text](full_store_refuses_shorter_text.md)
- [An import misses a lease with no keys that a lagging member does not list](import_misses_keyless_lease.md)
- [`status` misses a member whose URL leads to another server](status_misses_unstarted_member.md)
- [A second export of a read-only store could fail, and blame its writers](second_export_blames_writers.md)
- [A gRPC call outlived its deadline](grpc_deadline_is_ignored.md)
- [Replacing the authority failed the Lock calls that waited at a cache](rotation_fails_lock_waiters.md)
- [Seventeen statements of the manual contradicted others](pages_that_contradicted_each_other.md)
- [The manual's restore failed as the service's user](restore_cannot_make_directory.md)
- [The manual's restore could not read the manual's backup](restore_cannot_read_backup.md)
- [After an authority was replaced, one lease call on each follower failed](rotation_fails_lease_call.md)
- [A lease's time left was overstated while commits were slow](time_to_live_is_overstated.md)
- [A killed restore could not be run again](killed_restore_cannot_be_repeated.md)
- [700 values of 3 MiB could not be exported](export_of_large_values.md)
- [Removing a healthy member failed the writes that were under way on it](removal_fails_writes.md)
- [A removal that was refused stopped all writes for 10 s](refused_removal_stops_writes.md)
- [A lagging follower refused a put for space after a confirmed delete](quota_refuses_after_delete.md)
- [A snapshot that had failed was not tried again](failed_snapshot_not_retried.md)
- [A large delete that is the last write stays in history](last_delete_stays_in_history.md)
- [A second large delete in a row stayed in history](second_large_delete_stays.md)
- [Freeing the last write cancelled watches from the current revision](trimmed_head_cancels_watch.md)
- [Paused RangeStreams kept alive what the history had freed](paused_range_streams_pin_memory.md)
- [A RangeStream was ended inside a message](range_stream_ends_inside_message.md)
- [A RangeStream that was being read ended with the cache's window](steady_range_stream_expires_at_cache.md)
- [A put with `ignore_value` made a damaged value's past unknown](kept_damaged_value_loses_its_past.md)
- [Small faults of the operator's commands](small_operator_faults.md)
- [SIGTERM cut the last bytes of a slow reader's list](stop_cuts_end_of_slow_list.md)
- [A steady HTTP/2 reader had its lists reset as stalled](many_lists_on_one_connection.md)
- [A steady WebSocket reader was cut off inside a large event](slow_websocket_is_dropped.md)
- [After an overrule, an export failed at its end](export_needs_every_member.md)
- [The balancer closed the first dials of an outage](balancer_closes_first_dials.md)
- [Some held clients never reached the one cache that was back](balancer_misses_only_cache.md)
- [A node could tell whether another node's object exists](node_probes_others_objects.md)
- [Some requests were neither audited nor counted as lost](own_paths_are_not_audited.md)
- [Malformed URIs and IPv4-mapped addresses passed name constraints](odd_names_pass_constraints.md)
- [Each stopped backup left a hidden file with the store's data](stopped_backup_leaves_secrets.md)
- [A server's certificate with a critical policy was refused](server_with_critical_policy_is_refused.md)
- [A cache behind an overtaken cache waits 3 s before it starts over](chained_cache_waits_out_evacuation.md) (**open**)
- [A client that puts a port or brackets in its TLS server name fails the handshake, where kube-apiserver serves it](odd_server_name.md) (**open**)
- [After a restore of etcd, a serializable read needs a majority](restore_makes_serializable_read_need_majority.md)
- [A cache never got ready if its kubeconfig had an address in brackets as the server name](bracketed_name_in_kubeconfig.md)
- [Two of Kubernetes' resources could not be declared by group and plural](declared_kind_is_unreadable.md)
- [An edge refused a kind of another group that is called `secrets`](edge_refuses_kind_named_secrets.md)
- [A failed pod was shown as `Completed`](failed_pod_shown_completed.md)
- [`kubectl describe configmap` fails on a cache on its own, unless events are declared](describe_configmap_fails.md)
- [A write that was refused before its body broke the client's next request](early_refusal_breaks_next_request.md)
- [Four small differences from kube-apiserver's answers](small_differences.md)
- [A deployment's metadata had an annotation that kube-apiserver leaves out](deployment_metadata_keeps_rollback.md)
- [After a damaged value was mended, kube-rs stayed stale for minutes](healed_value_holds_kube_rs.md)
- [A watch by a field with a default and a fallback resumed across the upgrade](upgrade_resumes_across_own_default.md)
- [A host name in `[store.members]` was mangled](host_name_in_members_table.md)
- [The fleet simulator counted a lost TCP reset as watches that ended with no cause](lost_reset_counts_as_lost_watch.md)
- [`certs` did not recognise the signatures of a P-521 authority](certs_cannot_renew_under_p521.md)
- [A CRD that stopped serving a version held up its other versions for 3 s](unserved_version_stalls_survey.md)
- [A full store refused a put that shortened a value](shorter_put_refused_at_quota.md)
- [A Txn that read a few keys in the past was refused](txn_of_few_past_keys_is_refused.md)
- [An import still brought back some revoked leases](import_misses_revocation.md)
- [Lock calls at a cache failed when a lost majority returned](lock_waiters_fail_when_majority_returns.md)
- [A steady reader of many passed-on watches lost its stream](steady_reader_of_passed_on_watches_is_dropped.md)
- [After a restore of etcd, the token in a 410 was refused too](token_of_410_is_refused.md)
- [A cache went on refusing reads after the only misplaced key was deleted](refusal_outlasts_misplaced_key.md)
- [Overwrites took the live data to twice the quota](overwrites_pass_quota.md)
- [A passed-on watch of events was broken off after its state](watch_of_events_breaks_off.md)
- [After a server restarted on a quiet store of its own, informers listed in a loop](restart_in_quiet_store_loops_lists.md)
- [After a restore, a watch in protobuf or over a WebSocket gets 410 as its status](restore_refuses_watch_by_status.md)
- [The set-up for kubeadm did not say which etcd it needs](kubeadm_etcd_is_refused.md)
- [`tidemark status` advised a flag that does not exist](status_advises_missing_flag.md)
- [A cache with `--prefix /services/` did not start](prefix_named_services_stops_cache.md)
- [kube-apiserver's prefix without a slash leaves the cache empty](etcd_prefix_without_slash.md)
- [A revision left in the settings started a second history at the same number](leftover_revision_is_reused.md)
- [A failed renewal had already replaced the key](certs_loses_working_key.md)
- [`member remove ""` removed a member that had not started](empty_name_removes_member.md)
- [The manual did not say that a learner's successor votes if a server of 0.4.0 answers](old_members_replace_learner_with_voter.md) (no bug in the program)
- [An election of etcd made a cache refuse resumes](election_refuses_resume.md)
- [`tidemark status` named no cure after all disks had gone back](status_names_no_cure_for_rollback.md)
- [Edge calls expired token too wide](edge_calls_expired_token_too_wide.md)
- [Discovery preferred a group's oldest version](oldest_version_is_preferred.md)
- [Progress request is outrun](progress_request_is_outrun.md)
- [The audit log omitted the object of some paths](audit_omits_object_of_some_paths.md)
- [Older apiserver is answered otherwise](older_apiserver_is_answered_otherwise.md)
- [Older apiserver leaves cache idle](older_apiserver_leaves_cache_idle.md) (**open**)
- [Lagging watch cache is never listed](lagging_watch_cache_is_never_listed.md)
- [First lists count as refills](first_lists_count_as_refills.md)
- [Can i denies what is allowed](can_i_denies_what_is_allowed.md)
- [Can i ignores anonymous writes](can_i_ignores_anonymous_writes.md)
- [A standalone cache left its own paths unaudited](cache_leaves_own_paths_unaudited.md)
- [`tidemark certs` replaced another cluster's kubeconfig](certs_replaces_foreign_kubeconfig.md)
- [Status fails for healthy etcd](status_fails_for_healthy_etcd.md)
- [The store refused an Event of kube-apiserver's whose name is not UTF-8](store_refuses_event_of_kube_apiserver.md)
- [Deleted pod answer breaks python](deleted_pod_answer_breaks_python.md)
- [Commented block breaks crd](commented_block_breaks_crd.md)
- [Describe service panics](describe_service_panics.md)
- [A CRD's `singular` and `listKind` were dropped without a word](crd_singular_is_ignored.md)
- [Patch refuses negative index](patch_refuses_negative_index.md)
- [Embedded metadata is not checked](embedded_metadata_is_not_checked.md)
- [Marking for deletion drops lease](marking_for_deletion_drops_lease.md)
- [Unicode class in pattern](unicode_class_in_pattern.md)
- [Too large for etcd is unknown](too_large_for_etcd_is_unknown.md)
- [Observe misses short leadership](observe_misses_short_leadership.md)
- [Watch at lagging member starts early](watch_at_lagging_member_starts_early.md)
- [Late shard probe forwards for good](late_shard_probe_forwards_for_good.md)
- [Healed cache reports staleness](healed_cache_reports_staleness.md)
- [Commands fail at a resting member](commands_fail_at_a_resting_member.md)
- [Sick member never grants lock without lease](sick_member_never_grants_lock_without_lease.md)
- [Two tenants used up a member's indexes by owner](tenants_use_up_owner_indexes.md)
- [A mistyped prefix raised no alert](mistyped_prefix_raises_no_alert.md)
- [Cache reads skipped etcd revision](cache_reads_skipped_etcd_revision.md)
- [Label overrides server from config map](label_overrides_server_from_config_map.md)
- [A stop lost the audit events of the lists that it cut off](stop_loses_audit_events.md)
- [A colon in a client's name broke its kubeconfig](colon_in_name_breaks_kubeconfig.md)
- [After an export, a leader no longer owned its key](export_disowns_lock_holder.md)
- [A cache's own lease failed an import](caches_lease_fails_import.md)
- [Put revives unread object](put_revives_unread_object.md)
- [New schema holds finalizer](new_schema_holds_finalizer.md)
- [Put says written but deletes](put_says_written_but_deletes.md)
- [A limited reader could read by the call that caches copy with](limited_reader_reads_by_scan.md)
- [Record text forges log and status](record_text_forges_log_and_status.md)
- [A boolean that DER forbids made an authority](odd_boolean_makes_an_authority.md)
- [Full status blocks deletion](full_status_blocks_deletion.md)
- [Node freezes its object](node_freezes_its_object.md)
- [Commented block breaks kubeconfig](commented_block_breaks_kubeconfig.md)
- [Dropped field blocks apply](dropped_field_blocks_apply.md)
- [`tidemark member replace` exits with 0 and leaves the old member, if nobody reads its output](closed_output_halves_replacement.md)
- [A watch that was forwarded because its review failed stays at kube-apiserver until another read is reviewed](failed_review_keeps_watch_forwarded.md)
- [A write is refused for an ordinary 64-bit float that C printed with %f or %.16g](printed_double_is_refused.md)
- [A large object can be marked for deletion, but its finalizer can then never be removed](large_object_keeps_finalizer.md)
- [`tidemark put` refuses 3.0 for an integer, which a write over HTTP stores as 3](put_refuses_whole_float.md)
- [When a member of etcd dies during a forwarded read, a Lock that waits on the same connection loses its place](lost_read_drops_lock_waiter.md)
- [A cache that has lost the store fails a reader's serializable get, if that is its first call](cut_off_cache_refuses_first_reader.md)
- [A follower with a slow disk refuses each write, which the manual does not say](slow_disk_refuses_writes.md)
- [After `collections move`, a kind that 0.6.0 had recorded had no status subresource](move_drops_status_subresource.md)
- [An older object got no new default at its top level, even beside the field that a write changed](update_skips_top_level_default.md)
- [A write of only the metadata was not checked against the schema's rules for labels](label_patch_skips_schema.md)
- [After a stricter schema with a new default, an old item of a list blocked the addition of a valid one](new_default_freezes_list.md)
- [An item that one write both moved and changed lost a field that the schema had dropped](moved_item_loses_dropped_field.md)
- [An update that sent a stored `1.0` back counted as a change, so a stricter schema held the finalizer](whole_float_holds_finalizer.md)
- [`collections move` takes a copy whose keys have lost their leases, and those objects never expire](move_takes_copy_without_leases.md)
- [A cache that was downgraded to 0.5.0 as the runbook says did not start](shown_collections_stop_old_cache.md)
- [An overruled member that restarts does not serve after `found --from-disk`, as the manual says it would](restart_after_overrule_ignores_order.md) (**open**)
- [In front of etcd, a writer's transaction of 64 keys got "too many operations"](writers_txn_has_half_the_room.md)
- [After a plain restart of etcd, a forbidden update or a dry run makes the cache rewrite the object](forbidden_update_rewrites_object.md)
- [After a plain restart of etcd, a leader that guards its writes by its key's revision can neither write nor resign](restart_breaks_fence_for_good.md)
- [Given a cache's etcd port, status calls every member of a healthy etcd unreachable](status_through_cache_fails_for_etcd.md)
- [With only the API and no watch cache, a list with `resourceVersion=0` lacks the latest change until there is another](list_without_watch_cache_stays_behind.md)
- [After a restore of etcd without the bump, a cache behind another refuses a free lock](chained_cache_refuses_locks_after_restore.md)
- [Many locks at once on one lease cost etcd many writes each](locks_on_one_lease_flood_etcd.md)
- [In front of etcd, a writer's transaction over two prefixes has less room than the manual says](txn_over_two_prefixes_has_less_room.md) (**open**)
- [A full cache's 429, and a 431, leave no audit event](full_cache_refuses_unaudited.md) (**open**)
- [An export takes an Event that was written through a cache for a lock](export_refuses_events.md)
- [After a burst, two caches that name each other take 60 ms longer for consistent reads](burst_slows_reads_in_ring_of_caches.md)
- [With an inherited socket, a stopping cache in front of kube-apiserver gives new clients 429](stopping_cache_refuses_despite_socket.md) (**open**)
- [Given a member of etcd and then a cache's etcd port, status misses a dead member and exits with 0](status_with_cache_port_hides_dead_member.md)
- [`collections move` refuses a prefix that declares pods with just their default settings](move_refuses_same_default_kind.md)
- [After the upgrade, an idle store refuses part of one client's burst of puts](burst_of_puts_is_refused.md)
- [After the upgrade, `delete --prefix` fails while its objects are being written](busy_prefix_is_never_deleted.md) (**open**)
- [A cache wrote a deleted note of etcd's history twice](deleted_note_is_written_twice.md)
- [After the upgrade, a member that returns with 0.6.0 aborts, and writers can revoke no lease](emptied_old_member_aborts.md)
- [A user who may not watch gets 200 and "too old" in place of 403](forbidden_watch_gets_too_old.md)
- [`tidemark put` refuses a large float that a write over HTTP takes](put_refuses_large_float.md)
- [A ready cache refuses a list with 429 at the moment when kube-apiserver's old defaults end](read_meets_end_of_history.md)
- [Many calls at once for one lock on one lease cost etcd a hundred writes each](calls_for_one_lock_flood_etcd.md)
- [After a restore of etcd without the bump, a leader cannot resign at a cache behind another](chained_leader_cannot_resign_after_restore.md) (**open**)
- [A member whose disk has stalled fails new Lock calls, where it sends puts to the others](stalled_member_fails_new_locks.md)
- [With only the API, a list that follows an idle etcd's last write waits 5 s and is forwarded](last_write_delays_list.md)
- [`backup --overwrite` replaces a link, and reports a backup that is not where it was sent](backup_replaces_link_or_pipe.md)
- [A standalone cache's lists do not have a CRD's unusual `listKind`](crd_list_kind_is_not_served.md) (**open**)
- [A write that goes straight to a member without a leader fails at once](leaderless_member_fails_writes.md)
- [An upgrade's last restart stopped the store until a dead member returned](last_upgrade_waits_for_dead_member.md)
- [After a power cut, upgraded members admit an emptied member of 0.6.0, which aborts](restarted_members_admit_old_release.md)
- [A store's first kind cannot be appended to the output of `collections show`](shown_file_takes_no_first_kind.md)
- [A kept null makes its item fail `oneOf`, so every change to its list gets 422](kept_null_freezes_list.md)
- [While kube-apiserver is down, a cache tells a stranger which custom kinds are defined](outage_shows_custom_kinds.md)
- [`kubectl drain` reports success and leaves the node schedulable](drain_leaves_node_schedulable.md)
- [One request deleted all declared namespaces](deletecollection_deletes_all_namespaces.md)
- [The deletion of a collection ignored a precondition in its query](deletecollection_drops_version_precondition.md)
- [An immutable secret's type could be changed](immutable_secret_changes_type.md)
- [A line separator in a YAML body added spaces to a text](yaml_line_separator_alters_text.md)
- [An operator's limit does not hold for forwarded reads](limit_spares_forwarded_reads.md)
- [A cache forwards only about a thousand of one client's etcd watches](cache_refuses_second_thousand_of_watches.md)
- [The store's limit of 128 operations in a transaction cannot be raised](txn_limit_cannot_be_raised.md)

## Tests

- [Eight tests failed now and then](tests_that_failed_now_and_then.md)
- [Checks that had been loosened, and fixes that no test forced](loosened_checks.md)
- [A process could open only 48 ports, so the tests failed on many cores](many_ports_exhaust_descriptors.md)
- [Two tests held most of the suite's ports, and failed on a busy machine](managed_tests_hold_most_ports.md)
- [`tidemark verify` blamed a cache for a late kube-apiserver](verify_blames_cache_for_late_apiserver.md)
- [Rotating the audit log locked its collector out](rotation_locks_out_log_reader.md)
- [`tidemark preflight` passed a control plane on which no cache gets ready](preflight_passes_without_group_headers.md)
- [`tidemark preflight` took a cache for kube-apiserver](preflight_takes_cache_for_apiserver.md)
- [A cache whose read of etcd had stalled took nothing from a peer that had a whole copy](stalled_origin_blocks_whole_peer.md)
- [Large transactions ended leases that were renewed on time](large_txn_ends_leases.md)
- [A suspended member of 0.7.0 cannot return with that release](suspended_old_member_cannot_return.md) (**open**)
- [A strategic merge patch was confirmed, and its `$patch: replace` was dropped](replace_of_defaulted_member_is_dropped.md)
- [A few unquoted YAML scalars were stored otherwise than by kube-apiserver](yaml_flow_scalar_is_read_otherwise.md)
- [With `--anonymous-auth=false`, the first step of the cut-over cut off the fleet](cut_over_without_anonymous_cuts_fleet.md)
- [After a reload of the balancer, a frozen cache ended the scheduler](second_port_keeps_frozen_cache_after_reload.md)
- [HAProxy refused the balancer's file for caches with IPv6 addresses](balancer_config_for_ipv6_is_refused.md)
- [The pacer's floor ran away, and flooded a slow link](pacers_floor_floods_slow_link.md)

## Scripts that a design's entry covers

Other scripts with no entry of their own name are named in their twin's.

| Script | Entry |
| --- | --- |
| `bad_value_looks_deleted`, `name_differs_from_key` | [bad-values](../bad-values.md) |
| `index_thrash`, `one_refused_slice_stops_edge` | [edges-in-trouble](../edges-in-trouble.md) |
| `upgrade_after_overrule` | [choosing-a-history](../choosing-a-history.md) |
| `upgrade_keeps_gateways_informers` | [new-defaults](../new-defaults.md) |
| `witness_beside_released_cache` | [witness](../witness.md) |
