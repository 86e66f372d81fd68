# Forwarded resume keeps old defaults

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A resume that memory answers with 410 is forwarded and served. Its next revision lies after the record's removal, so the informer returns to memory and keeps the old form for good. It takes an operator's documented step (other feature gates, or an upgrade), and one access review that takes over 2 s.

**Cause,** with the lines of e512f444. crates/gateway/src/named_revision.rs:14 holds a forwarded request to restores and prefixes, but not to the record of defaults. The new kube-apiserver accepts the revision, since it started earlier.

**The same mistake elsewhere.** By reading, every other reason to forward a resume (a WebSocket, a kind that is passed on), and a kind's `defined_at`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/forwarded_resume_keeps_old_defaults.py`, which is expected to fail.
