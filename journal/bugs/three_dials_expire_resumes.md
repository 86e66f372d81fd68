# With only the API, three dials that meet a restarted kube-apiserver make a cache refuse resumes for good

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that informers resume after a restart of all caches, as far back as kube-apiserver remembers, and while kube-apiservers restart one at a time.
One of two kube-apiservers restarted, behind a balancer that picks at random, and then a cache started. For some of 18 kinds it answered a resume from a few seconds back with 410,
and so it did every later one. The other kube-apiserver served them all. A client of the balancer itself could meet the restarted one too, but here one draw makes all of a cache's informers of that kind list again.
It was first seen under load, when a kube-apiserver was killed during a new cache's first list.

**Cause.** `KindUpstream::replay` in `crates/gateway/src/kinds/reflector/replay.rs` makes three dials (`ATTEMPTS` in `upstream.rs`). If none is accepted and at least one is refused, it reports
"too old". That happens to one kind in 8 if one process of two has restarted, and to 30% if two of three have. By reading, one refusal beside two failed dials is enough too.
`look_back` in `crates/cache/src/gateway/reflected/past.rs` then raises `lowest`, so the cache never asks again.

**Fix.** Not tried yet. Believe a refusal only once each process that the spread knows has given it, by its advertised address, or after `MAX_MISSES` refusals, as the long watch does. Count failed dials as unanswered.

**Test.** `bugs/scripts/three_dials_expire_resumes.py`, which is expected to fail. It depends on the balancer's draws, so it starts the cache up to four times.
