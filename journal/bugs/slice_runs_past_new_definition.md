# A slice that was ahead of the feed took a client past a change of definition

Status: fixed. No release had it.

**Found by** the simulation, in 2 of the first 80 seeds that changed definitions.

**How it showed** A watcher resumed at a cache that had just started. When that cache learnt of a change of the collections, it sent the watcher away with a bookmark at the
revision of the change. The other caches accept a resume from there, so the client would have kept what it had listed under the old definition.

**Cause** A source cuts a slice at its own revision, which can lie ahead of the cache's feed. [The rule](../definitions-in-the-feed.md) that no view holds the revision of a change under
the earlier catalog was kept only for the window.

**Fix** A reader whose slice is ahead of the window first passes the barrier. The feed has then brought any change, and the request is parsed again.

**Test** `the_promises_hold_while_definitions_change` in `crates/sim`. The planted bug `slice-ahead-of-the-feed` takes the fix out.

**Cost** Such a read waits for one more probe, which it shares with all other reads, and gets 429 if the store has no leader. We have not measured what that adds to a restart.

**Tried and failed** Nothing. Waiting for the window without a probe would wake every such reader at every revision, and a quiet prefix needs the probe anyway.
