# What the manual promises, and which test holds it

**Result.** A rewrite for newcomers (966a0137) dropped sixteen promises. Fourteen are back in whole or in part, one had been superseded, and one no longer applies.
A model matched them with the code and the tests by reading. It ran only the two checks that are marked, and none of these tests.

## The dropped promises

Rust tests are named by their function, and Go tests begin with `Test`.

| Promise | Now in | Test |
| --- | --- | --- |
| A member refuses a write that is forwarded from another history | guarantees | `a_write_that_a_proxy_delivers_to_a_stray_is_not_confirmed` |
| Compacted history is freed 3 s later | operations-store, with "if memory allows": history over 192 MiB beyond its limit goes at once | `a_trail_stays_its_delay_behind_and_catches_up_when_writes_stop` and `old_history_is_compacted_without_cancelling_a_live_watch`. **None has a watcher that is behind** |
| A running member locks its directory | storage | `a_real_directory_keeps_the_log_and_admits_one_process`. Also run: a second member was refused |
| A cache keeps its link from queueing | limits | `a_link_of_any_speed_is_used_well_and_keeps_a_short_queue` |
| Stalled watchers share their events, and a slow one is kept | limits | `stalled_watchers_share_the_large_events_that_they_hold`, `a_slow_reader_that_keeps_up_is_kept`, `a_slow_watcher_that_keeps_reading_is_kept` |
| A continue token carries no permission | security | `a_borrowed_page_token_shows_a_node_nothing_more` |
| `Scan` sends only the used bytes of a base | **Gone:** [there are no bases](no-shared-bases.md) | |
| `certs` never replaces `ca.key`; `backup` needs `--overwrite`; `delete` refuses an empty key; servers never read `ca.key` | security, operations-store, configuration | `the_key_of_an_authority_is_never_replaced`, `a_backup_replaces_a_file_only_when_that_is_asked_for`, `a_client_command_takes_what_etcdctl_takes`. **None for the last** |
| Too low a `--revision` is refused, and an overrule keeps its whole log | operations-store | `a_restore_refuses_damage_a_used_directory_and_a_low_revision`, `an_overrule_refuses_a_revision_that_only_the_log_shows_and_prints_the_new_one` |
| After a CA's removal, requests are refused and open streams go on | **Superseded:** security promises that watches end too | `a_watch_ends_once_its_authority_is_removed`, `a_client_whose_authority_is_removed_keeps_its_watches_and_starts_no_more` |
| Answers equal kube-apiserver's, byte for byte in protobuf | kubernetes-operations | `TestGatewayServesEveryKindAsKubeAPIServerDoes` |
| Every edge answers every request, with the same guarantees | deployment | `edges_follow_the_full_caches_and_answer_every_request`, `a_wide_read_comes_from_a_full_cache_as_that_compressed_it` |
| A cache leaves a member that is silent for 0.3 s or 1.5 s behind; a write fails at once at a cache that is cut off | guarantees, etcd-api | `a_suspect_member_is_left_first_then_a_silent_one_then_one_that_trickles`. **None for the write.** Run once: 12 s after its store was killed, a cache refused a put in 2 ms |
| A bookmark follows every change through its revision | architecture | The checker of `tidemark bench`, which `a_bookmark_that_overtakes_an_event_or_goes_back_is_caught` tests |
| Older releases of etcd are accepted, but not tested | deployment | `TestCacheRefusesAnEtcdWhoseProgressIsUnsafe` holds the lower bound |
| `tidemark bench` fails if a promise is broken | testing | `a_server_that_alters_objects_fails_the_run` |

Some parts stay out, since users of the manual do not rely on them. That 95% of the bytes come from memory describes one workload, and `TestGatewayCarriesAWholeControlPlaneWhileCachesAreKilled` asserts it.
When client libraries relist is their own promise. The slice stream's contract is in [the map of the code](../crates/README.md#the-slice-stream). That no member reads `aside-*` follows from the advice to delete those files.

## Pages that disagreed

| Subject | What the code does | What changed |
| --- | --- | --- |
| Watches without proof: 10 s or 35 s | 35 s only while kube-apiserver has lost etcd too, since no other cache would do better and kube-apiserver keeps its own almost as long | guarantees names the exception |
| Held reads: 15 s or 25 s | 15 s for the store, or 55 s while a copy keeps arriving. For kube-apiserver 10 s, or 25 s for older events and for a state that is made without a list | Both pages. kubernetes had given 25 s for a list too |
| A quiet watch never gets 410 | It never does for its age. All of a resource's watches end if its objects may have changed without an event, or if kube-apiserver cannot supply a change | guarantees names both. The promise stands against [two](bugs/burst_expires_idle_namespace_watch.md) [open bugs](bugs/deletion_elsewhere_cancels_quiet_watch.md) |
| With only the API, a change of a CRD makes informers relist | Only those that are served from memory. A floor lives in etcd, so a forwarded watch behaves as at kube-apiserver | managed-kubernetes says so |
| Lost audit events raise an alert | The rule read only the counter of a cache in front of kube-apiserver | The rule. Its case in `deploy/alerts_test.yml` failed before |
| `--keep-reviews` and `--shutdown-delay-duration` have no condition | Each is refused in some mode | Their help |

## Length

The manual went from 26,191 words to about 25,700 with these additions. Little was said twice, so over half of the cut is material that moved: comparisons with 0.5.0 and three tables of earlier builds to
[the figures of 0.6.0](figures-of-0.6.0.md#further-tables), and the framing of files to [the map of the code](../crates/README.md#formats-on-disk).
