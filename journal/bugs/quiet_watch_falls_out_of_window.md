# Watches with nothing to read got 410 when other writes overflowed the window

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises.

**How it showed.** 40 watchers of a selector that matched nothing all got 410 while other pods were written in revisions larger than `--window-bytes`.

**Cause.** Only the watcher can tell whether an event on its topic concerns it, and the trim took events before the watcher had had its turn.

**Fix.** A cursor says whether its reader is idle or has something to send. The trim by size spares events that an idle one has not seen, for up to 5 s, and up to twice the limit plus 256 MiB. Testing the selectors in the trim itself was rejected: the ingest would do the work of every watcher, on one core.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `watches_with_nothing_to_read_outlast_revisions_larger_than_the_window`.

**Cost.** The window can exceed its limit for those seconds. Each trim of events younger than 5 s visits every cursor. A watcher that gets no turn within those bounds is still too old. [A pause of the cache](paused_cache_expires_quiet_watch.md) does not count toward the 5 s.

**Tried and failed.** Nothing.
