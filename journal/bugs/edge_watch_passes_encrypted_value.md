# Edge watch passes encrypted value

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** At an edge, a watch that begins while a pod is encrypted gets no 500, and when the pod heals it is ADDED, though it was on that node all along. A full cache answers 500. This is the independent check's unexplained flag. Other nodes' watches get 410 then, and reads of another namespace get 200 (by hand). It takes an encrypted value in a collection, and a watch from a later revision at an edge.

**Cause,** with the lines of e512f444. By reading: crates/cache/src/http/watch/mod.rs:165 looks for unreadable values in a state, and an edge's resume fetches only a past. crates/cache/src/http/watch/change.rs:25 then assumes that an unreadable version has failed whoever held the object, and says ADDED. No informer can hold such a revision, since its list or watch would have failed, so the harm is small.

**Fix.** A watch fails at an event whose earlier version is in a foreign encoding, with 410 if the value has healed. An edge's resume still fetches no state, so it fails only then, and not at its start. Until then it has sent nothing wrong.

**Test.** `a_watch_from_while_a_value_was_encrypted_expires_when_that_heals` in `crates/tidemark/tests/cluster/http_api/encrypted_at_edge.rs`, and `bugs/scripts/edge_watch_passes_encrypted_value.py`.

**Cost.** None.
