# Compacted resume expires others at edge

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** One node resumes from a compacted revision. Ten others that resume just after it, from revisions that the store has, all get 410. The edge then remembers that answer for their slices. This is the checker's "needless 410 at an edge after a compaction". It takes an ordinary fault (a full cache restarts, and an edge follows it).

**Cause,** with the lines of e512f444. crates/etcd/src/slices/older.rs:90-92 (`fetched`). When the fetch for one join ends, all joins with a later start count as ready, also if it ended because that start is compacted and nothing was fetched. Their second try fails, and there is no third. crates/mirror/src/slices/table.rs:145 then repeats the refusal.

**Fix.** A fetch releases only the joins that it was made for, and those that the window has reached. The others get a fetch of their own.

**Cost.** None known.

**Test.** `a_compacted_resume_at_an_edge_fails_none_that_came_during_its_fetch` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/compacted_resume_expires_others_at_edge.py`.
