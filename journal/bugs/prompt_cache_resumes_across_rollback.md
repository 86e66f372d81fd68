# A cache that starts right after a rollback of etcd later resumes a watch from the lost history

Status: fixed.

**Fix.** The argument below assumes that a restarted cache remembers nothing. It now keeps [a witness](../witness.md), by which it finds the lost writes missing, and all caches then refuse revisions until the operator acts. The argument still holds for a history that no cache saw, or whose caches never return. The rest of this entry describes 0.7.0.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd started from an older copy of its disk while no cache ran. Then a cache started, and then the writers. A client resumed once etcd had passed its revision. It kept five lost pods and never got five new ones, with no error. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that earlier revisions are too old after such a restart. It showed in 3 of 3 runs, and not if the writers started first. 0.6.0 has it too.

**Cause.** `crates/mirror/src/restores/judge.rs:255` sets the floor to etcd's present revision. Every lost revision is above that of the old disk, so a floor that is set before the first write covers none of them.

**What is left.** A request that names a revision which etcd has issued again *at or after* the moment when a cache found the restart. That goes for a resume, a page and a precondition alike. It takes a rollback that no running cache can notice, and a client that stays away until etcd has passed its revision. A watch of the etcd API need not stay away from a cache that was cut off and finds etcd at just its own revision, since that leaves nothing in doubt.

Two set-ups leave earlier revisions unguarded too, and the proof below does not cover them:

- No cache can read `/metrics` at any of etcd's addresses. [The Raft term alone](cache_with_one_address_misses_rollback.md) raised false alarms.
- Against the manual, one backup is restored twice with the same bump, unseen. Reads are then refused, but preconditions still match. Guarding them would put keys again after every proper restore.

**Why no cache can mend it.** Let etcd start from one disk in two runs, and let a cache find it at revision F. In the first run that disk is the latest, as after a power cut. In the second it is an old copy. etcd takes the same writes in both, and reaches some R above F. Client A lists at R in both. In the second run, client B holds the lost R too. Now a resume from R arrives. etcd, the note and the cache's memory are the same in both runs, and A's request is the same as B's. So to refuse B is to refuse A. The disk does not say how far a lost history came, so that holds for every R: after each power cut, no informer could watch until an operator acts.

**Ways round that were worked through.** None was built, since each fails on paper:

| Way | Why it fails |
| --- | --- |
| Refuse a margin above F | A is refused until etcd has crossed it, which a quiet etcd never does. And the lost history may be longer |
| Reserve revisions ahead in the note | The later reservations are lost with the history that used them |
| Skip ahead, as Tidemark's store does | A running etcd has no such call. Each revision takes a write, so skipping takes about as long as the lost history could have run |
| Raise the floor until the first list is served | It would pass the script, and fail as soon as one other client lists |
| Serve only revisions that a cache has handed out since | A and B hold the same one, and clients also get revisions from kube-apiserver |
| Refuse each client's first resume | Informers share certificates and connections, so one vouches for another. 0.5.0 gave wrong answers that way |
| Mark the history in the `resourceVersion` | It has to stay etcd's revision, which kube-apiserver compares |

To go back on purpose, [restore etcd by the manual](../../docs/operations-store.md#restoring-etcd).

**Test.** `TestARestartedCacheNoticesThatEtcdHasLostWhatItSaw`, and `bugs/scripts/prompt_cache_resumes_across_rollback.py`.
