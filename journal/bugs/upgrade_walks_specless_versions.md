# Upgrade walks specless versions

Status: fixed.

**Found by** a model tester of the tests and the design.

**How it showed.** After the whole upgrade, one list of those pods makes an edge serve no other kind for over 15 s while `/readyz` passes. With 200,000 versions a full cache took 37 s to get ready. 0.5.0 took 0.1 and 1.1 s. It takes an operator's documented step (the upgrade from 0.5.0), with often-written pods that have neither a spec nor a node. The changelog says to rewrite such objects first, which avoids it, but warns only that their own readers fail after a compaction.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/replaced.rs:57 and :130. 20d2b5ea dropped `notes_lost_specs`, by which a member of 0.5.0 said that no note means no damage. So each earlier version of each key is read, one call at a time, while the stream waits. `edge_never_lists_specless_pods` showed this and was deleted in 4034a8ed as needing 0.4.0; it fails with 0.5.0 too.

**The same mistake elsewhere.** In front of etcd, 50,000 such versions hold all reads for 14 s, in 0.5.0 as well (seen). By reading, also a kind that gets its `owner` after its objects were written.

**Fix.** From the second step of a search on, the answer to `Replaced` also carries up to 256 earlier versions of the key. The cache judges them as before, so no answer changes. Earlier releases ignore both new fields.

**Test.** `many_partial_versions_that_the_store_has_not_judged_take_few_calls` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`, and `bugs/scripts/upgrade_walks_specless_versions.py`.

**What is left.** Each version is still decoded while the stream waits. In front of etcd, or of a member that has not been upgraded, each still takes a call, as in every release.

**Not built.** `notes_lost_specs` could come back. But an import, or a kind that gets its `owner` late, leaves damage without a note, and that would look deleted again.
