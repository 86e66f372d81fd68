# Idle cache expires resume after changed crd

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** It gets 410, although it listed long after the change. It takes plain use (a CRD changed at any earlier time, and an informer moves to a cache where nobody has read the kind since).

**Cause,** with the lines of e512f444. gateway/src/kinds/mod.rs:309 passes `None`, which stands for the start of the next run (reflector/mod.rs:198). That run waits for the first read (line 89), however much later it comes.

**Fix.** The oldest revision to resume from is taken when the new definition has settled, and not at the first read.

**Cost.** One probe for each changed kind.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the first read comes long after a CRD's change"), which fails on 0.6.0, and `bugs/scripts/idle_cache_expires_resume_after_changed_crd.py`.
