# With only the API and no watch cache, a list with `resourceVersion=0` lacks the latest change until there is another

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** Such a list may be stale, but [should lack the latest change only until the proof that it asks for](managed_list_shows_part_of_revision.md).
kube-apiserver ran with `--watch-cache=false`, and other kinds were written five times a second. A config map was deleted, and the cache told its watcher.
30 s later, lists still had it, and `/readyz` passed. It showed in 2 of 2 runs. It passed with a watch cache, and on a build from before 332b446c.

**Cause.** `crates/cache/src/gateway/reflected/source.rs:164` serves the last whole revision. Only a bookmark or a later change of the kind makes a revision
whole, and such a kind has no bookmarks. Failed proofs do not make the cache forward these lists.

**Fix.** If the proof that such a list asks for fails, although probes are answered and the kind has not changed again, the cache compares a list at that
revision. That shows it to be whole.

**Cost.** One list of the kind for each such change, at most every 5 s, and only after a client has listed without it. The change is missing for 5 to 10 s and
the time of that list.

**Test.** `TestManagedClusterListsBesideItsWatch` ("lists of a kind with no watch cache get its latest change"), which fails without the fix, and
`bugs/scripts/list_without_watch_cache_stays_behind.py`.
