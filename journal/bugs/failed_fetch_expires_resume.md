# A resume was "too old" although upstream had only failed to send its events

Status: fixed.

**Found by** a model, by reading. Tests then showed it on the real programs.

**How it showed.** After three failed attempts at a segment of the past, those who waited got 410, or "compacted" over etcd v3. A cache behind a cache in front of etcd remembered that refusal. A node also got 410 if the past of all keys did not fit the window while other readers filled `--slice-bytes`.

**Cause.** Those who waited for the past looked only at the window's floor afterwards, and not at why it had stayed.

**The same mistake elsewhere,** by reading. In front of kube-apiserver, one failed backfill or `read_gap` closed that kind's past for all later clients.

**Fix.** They all ask `Mirror::has_failed_to_fetch`. A client then gets 429 or `Unavailable`, a chained cache is told "not yet", and a kind's past is asked for again. Full memory for slices gives 429, as at an edge. A slice is no longer refused for memory while no other is held, since no retry would help.

**Test.** In `crates/tidemark/tests/cluster/needless_relists.rs`: `older_events_are_fetched_again_after_the_attempts_for_one_client_have_failed`, which used to expect the 410, and the three tests after it. No test forces the failure in front of kube-apiserver.

**Cost.** If a segment never comes, its clients list at least 30 s later than they did.

**What failed.** The retries had no bound at first, which [left clients waiting for good](unfetchable_past_is_retried_for_ever.md). A failed `read_gap` gives 410 again.

**Left as it is.** A kind's past still ends, as `fetch_failed`, if kube-apiserver answers but keeps failing to show an old version.
