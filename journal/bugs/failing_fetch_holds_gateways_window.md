# In front of kube-apiserver, resumes whose events never come get 429 without end

Status: fixed.

**Found by** a model tester of the latest fixes to namespaces, upstreams and failed fetches.

**How it showed.** [A watch](../../docs/guarantees.md#the-five-promises) delivers its changes, or fails as "too old". A config map changed while the cache was down. The cache started with a window of 10 s,
and a relay made each fetch of that change from etcd fail, as [a very large deletion can](unfetchable_past_is_retried_for_ever.md). Three clients kept resuming, with five other writes a second.
Each attempt waited 25 s and got 429, in 3 runs of 3, the longest of 150 s. Lists worked, and kube-apiserver had not restarted. 0.6.0 does not have it, and answers 410 after 1 s.

**Cause.** [The last fix](failed_fetch_expires_resume.md) counts on the window to move on. But `Sources::ask` returns `Past::Unanswered` with no pause (`crates/cache/src/gateway/shown/past.rs:157`),
and the follower asks again at once while any client waits. So `wanted` is set again before the next trim, and `Ingest::trim` (`crates/mirror/src/ingest.rs:430`) holds the floor for it.
By reading, only `--window-bytes`, a compaction or the limit on etcd's past ends that.

**Fix.** [The bound on failures in a row](unfetchable_past_is_retried_for_ever.md). The retries of `read_gap` had no bound either, and were taken back.

**Test.** That of the bound, and `bugs/scripts/failing_fetch_holds_gateways_window.py`.

**Cost.** After seven failed rounds, or one failed `read_gap`, a kind's past is closed to later clients too.
