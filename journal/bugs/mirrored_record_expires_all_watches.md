# A record of definitions that was copied to another etcd expires every watch

Status: open.

Delete the copy of `tidemark_definitions1_registry`, or of your `--tenant`'s key, before caches start on the new etcd.

**Found by** a model tester of this release's fixes.

**How it showed.** A cache with `--prefix /blue/` and no `--tenant` had served from etcd. The keys were copied with `etcdctl make-mirror`, and the cache was restarted on the copy. It was ready, and every watch from a fresh list got 410.

**Cause.** The record holds the revision of the last change of definition, here 2005, and the new etcd was at 8. That revision is believed although it is another history's, so by the code this lasts until the new etcd passes it.

**Tried and failed.** I built nothing. Capping that revision at the key's own `mod_revision` should pass the script. But a client of the old etcd that holds a revision from before the change of definition could then resume across it, once the new etcd has reached that revision. Deleting the key has the same risk, so restart the clients too. [The fix that widened this](resume_across_new_prefix.md) to every cache with its own prefix stays, because its bug was a wrong answer.
