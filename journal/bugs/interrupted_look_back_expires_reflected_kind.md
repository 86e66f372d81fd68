# With only the API, 3 s without new connections make a restarted cache refuse resumes that kube-apiserver serves

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that after a restart of all caches, informers resume as far back as kube-apiserver remembers. A new cache got a resume from
one change before its start, while the balancer closed new connections for 3 s. Once they worked again, that resume got 410, although kube-apiserver served
it. It showed in 3 of 3 runs, on 1.34 and 1.37, and not without the interruption.

**Cause.** As in `interrupted_replay_expires_resumes`, `crates/gateway/src/past/segment.rs:59` gives up after four failed watches, within a second, and returns
an empty replay. This mode has its own code to judge that. `crates/cache/src/gateway/reflected/past.rs:41` takes it for a forgotten past and raises `lowest`,
so the cache never asks again.

**Fix.** A look back in which a replay got no answer rules out no revision. The resumes that wait for it have it repeated.

**Cost.** They get 429 for as long as no connection can be made.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a replay finds no connection"), which fails on 0.6.0, and `bugs/scripts/interrupted_look_back_expires_reflected_kind.py`.
