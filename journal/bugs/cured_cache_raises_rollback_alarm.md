# Restarting a wrong cache makes a cache behind it report a rollback

Status: open.

**Found by** a model tester of [the copies between caches](../read-once.md).

**How it showed.** A relay falsified one key on its way to a cache, which a second cache followed. The first was restarted, and so cured. All caches of that etcd then refused every revision until `accept-restore`, although etcd was untouched. It showed in 3 runs of 3.

**Cause.** The second cache finds that its upstream's state differs from its own, and cannot tell that from a rollback of etcd behind it. It writes that to the note.

It takes a cache that is already wrong, and its clients do have to list again. The refusal is only wider and longer than it need be.

**Not tried.** Reporting [a wrong copy](restart_forgets_wrong_peer_copy.md) in its place. That would hide a real rollback from which a restarted upstream has no witness.

**Test.** `bugs/scripts/cured_cache_raises_rollback_alarm.py`.
