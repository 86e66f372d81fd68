# An edge refused the resume of an idle slice

Status: fixed.

**Found by** a model tester of the caches.

**How it showed.** A client without bookmarks resumed from its last event, which the store had compacted. A full cache served it, and an edge said 410.

**Cause.** A resume needs to know that its revision held at most one event for it. The slice's source remembered only when the slice last changed.

**Fix.** The source also remembers the last forgotten revision with several events, for each owner, directory and key. Its answer to a join has a new field, `is_resume_point`. An older source leaves it out, and the client gets 410 as before.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `an_edge_resumes_an_idle_slice_from_its_last_event_unless_that_was_one_of_several`. The model in `crates/etcd/tests/front/slices/model.rs` checks the field against all that was written.

**Cost.** Such a resume takes a second join. Each new table holds up to 9 MB.

**Tried and failed.** Nothing.
