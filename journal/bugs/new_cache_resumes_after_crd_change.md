# New cache resumes after crd change

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** With only the API, the informer gets no 410 at either cache, and keeps the old form for good, in a busy cluster too (8 of 8 kinds). It takes plain use (a CRD and an object are applied together), and the informer moves to a new cache just then.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:144 hands out old-form events after the CRD's write, and kinds/mod.rs:283 and :309 let a new cache resume from that write on.

**Fix.** None has been tried.

**Test.** `bugs/scripts/new_cache_resumes_after_crd_change.py`, which is expected to fail.
