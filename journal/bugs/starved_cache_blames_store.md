# A cache that was short of processor time blamed the store

Status: fixed.

**Found by** a profile of 1,600 real nodes that restarted on three cores.

**How it showed.** A starved cache changed member, and gave up the slices that were on their way. One that ran for 1% of the time moved its feed five times in 30 s.

**Cause.** The waits for the feed, for slices and for bulk reads counted the time in which the cache itself did not run. Its timers then fired before it had read what had long arrived.

**Fix.** Those waits wake every 20 or 50 ms, and whatever a timer is late by counts against no member. The feed no longer moves.

**Test.** `time_in_which_this_process_did_not_run_counts_against_no_member` in `crates/mirror`, and the test of [the thin link](lag_on_etcd_feeds_itself.md). The script is `bugs/scripts/starved_cache_blames_store.py`.

**Cost.** A starved cache is slower to leave a member that has really frozen. HTTP/2's ping ends that after 11 s.

**Tried and failed.** Nothing.
