# With only the API and a small window, one reset can keep a cache listing a busy kind again and again

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A kind took 5 s to list, its changes came to 2.4 MB a second, and the cache had `--window-bytes 4MiB`. Its connections were reset once. After that no consistent list came from memory
for as long as the run lasted, which was up to 175 s. Each waited 5 s and was forwarded. The cache listed the whole kind every 6.5 s, its watchers were up to 18 s late, and it logged no end of the run.
It showed in 5 of 5 runs, on 1.34 and 1.37. [The manual](../../docs/managed-kubernetes.md#what-comes-from-memory) says that such lists come from memory, after one comparison.

With the default window or with 20MiB the cache recovered, in about 12 s. With 4MiB, so did the build before [the fix for a watch that opens inside a revision](watch_inside_revision_loses_its_rest.md), in 4 of 4 runs,
and 0.6.0 does not have it. By reading, the default window needs well over 1 GiB of changes in the time of two lists.

**Cause.** Changes that wait behind a seam take up `room`, which is as large as the window. When it is used up, `relay` (`crates/gateway/src/kinds/reflector/feed.rs`) stops reading, and kube-apiserver ends the watch as too slow.
Its `apiserver_terminated_watchers_total` rose by 8 in a minute. The rest is by reading. A moved watch now needs two lists before a read passes, and is lost before they are done. The next one begins with a backlog that is suspect too.
Seams close about as fast as they open, so their limit does not end the run either.

**Fix.** A move costs one list again, since [a second watch](moved_watch_skips_rewritten_version.md) has taken the second list's place.

**Test.** `bugs/scripts/one_reset_keeps_watch_moving.py`.
