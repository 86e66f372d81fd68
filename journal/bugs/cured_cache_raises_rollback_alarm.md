# Restarting a wrong cache makes a cache behind it report a rollback

Status: fixed.

**Found by** a model tester of [the copies between caches](../read-once.md).

**How it showed.** A relay falsified one key on its way to a cache, which a second cache followed. The first was restarted, and so cured. All caches of that etcd then refused every revision until `accept-restore`, although etcd was untouched. It showed in 3 runs of 3.

**Cause.** The second cache finds that its upstream's state differs from its own, and cannot tell that from a rollback of etcd behind it. It writes that to the note.

It takes a cache that is already wrong, and its clients do have to list again. The refusal is only wider and longer than it need be.

**Fix.** It reports [a wrong copy](restart_forgets_wrong_peer_copy.md) if etcd is still in the same [epoch](../acceptances.md#later-without-a-clock) and the same Raft term. A real rollback changes one of those.

**Cost.** All caches copy etcd again, as after any wrong copy. If etcd held an election meanwhile, the alarm still comes.

**Test.** `a_cache_behind_another_blames_etcd_for_a_difference_only_if_that_has_had_the_chance_to_go_back`, and `bugs/scripts/cured_cache_raises_rollback_alarm.py`.
