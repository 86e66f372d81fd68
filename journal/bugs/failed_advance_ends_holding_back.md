# Failed advance ends holding back

Status: fixed.

**Found by** a model tester of a record of clients under faults.

**How it showed.** After one failed write of `tidemark_advance_key`, a cache sends revisions of several events alone to watchers with bookmarks, although the store is long well again; if it then crashes, their resume gets 410. It takes an ordinary fault (the store is away for a second, as in an election; any time later a cache crashes).

**Cause,** with the lines of e512f444. crates/cache/src/advance.rs:86 sets `is_failing`, and only the next attempt clears it. crates/cache/src/http/resume_point.rs:55 holds nothing back while it is set. An attempt is asked for only after 20 idle ms at such a revision, so by reading, on a busy store the flag stays for good.

**Fix.** A failed attempt is repeated each second until it works, or until other writes have made it needless.

**Cost.** A cache that may never write tries once a second while the store rests at a revision of several events.

**Test.** `a_cache_whose_own_write_has_failed_tries_again_unasked` in `crates/tidemark/tests/cluster/http_api/split_revisions.rs`, and `bugs/scripts/failed_advance_ends_holding_back.py`.
