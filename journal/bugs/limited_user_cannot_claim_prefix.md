# A cache whose etcd user was limited to its own prefix could not write its record

Status: fixed, in the upgrade step and the refusal. It was never released.

**Found by** a model reviewer, by reading.

**How it showed.** etcd checked rights, and let a cache with `--prefix /team/` touch only that prefix and the keys that the changelog named. 0.5.0 served that. After the upgrade `TidemarkCollectionsRefused` fired for good,
and a first installation answered 429. The refusal asked for rights that the user had already.

**Cause.** Without `--tenant`, a cache [claims the first prefix](../definitions-in-the-feed.md#the-first-prefix), for which it reads under `/registry/` and retires that. It cannot go on without looking, since `/registry/` may have clients.

**Fix.** The changelog, the manual and the refusal say to give such a cache `--tenant`.

**Test.** By hand, with etcd 3.7.4 and its auth on: both symptoms showed, and ended with `--tenant /team/`. There is no script, as only words have changed.
