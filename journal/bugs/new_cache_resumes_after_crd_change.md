# New cache resumes after crd change

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** With only the API, the informer gets no 410 at either cache, and keeps the old form for good, in a busy cluster too (8 of 8 kinds). It takes plain use (a CRD and an object are applied together), and the informer moves to a new cache just then.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:144 hands out old-form events after the CRD's write, and kinds/mod.rs:283 and :309 let a new cache resume from that write on.

**Fix.** A custom kind's list, changes and bookmarks wait in `reflector/definition.rs` until a consistent list has shown that its CRD was unchanged at their revision. So no client holds the old form at or after the CRD's write, and every cache refuses a resume from before it.

**Cost.** A custom kind's events wait for a list of one CRD and of one APIService, which all waiting events share. By reading, that is up to about 0.2 s. It was not measured. A deleted kind now gets 2 s for its last deletions, not 1 s.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("no change passes that of its CRD"), which fails on 0.6.0, and `bugs/scripts/new_cache_resumes_after_crd_change.py`.
