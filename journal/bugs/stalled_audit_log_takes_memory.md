# A stalled audit log let a stranger take the cache's memory

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** With standard output unread, 1,000 refused requests with a 900 KB `User-Agent` took the cache from 86 to 1,919 MB.

**Cause.** The queue counted events, and an event holds headers of any size.

**Fix.** The queue holds 100 MiB, including the events being written. The user agent is cut at 1 KB and only valid addresses are logged, as in kube-apiserver.

**Test.** `audit::a_stalled_log_drops_events_by_their_size` in `crates/gateway` failed without the fix. The script is `bugs/scripts/stalled_audit_log_takes_memory.py`.

**Cost.** Nothing that was measured.

**Tried and failed.** Nothing.
