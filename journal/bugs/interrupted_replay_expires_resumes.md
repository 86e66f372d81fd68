# Interrupted replay expires resumes

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** The informer gets 410, and so does the same resume 8 s later, though kube-apiserver still serves it. With 24,000 missed changes etcd made up for it; with 50,000 it does not. It takes an ordinary fault: kube-apiserver is out of reach for 3 s just after a cache's restart.

**Cause,** with the lines of e512f444. crates/gateway/src/past/segment.rs:59 and 94: four failed dials (0.8 s) return `Replay::empty`, which crates/cache/src/gateway/shown/past.rs:183 calls exhausted, and follower.rs:423 never asks again.

**Fix.** A replay says whether it ends at the server's own word, or because its watches broke off. Only the first is remembered. After the second the readers ask again, and get 429 after 25 s.

**Test.** `only_the_servers_own_word_shows_that_it_has_no_more` in `crates/gateway`, and `bugs/scripts/interrupted_replay_expires_resumes.py`.

**Cost.** etcd no longer stands in for a kube-apiserver that is out of reach.
