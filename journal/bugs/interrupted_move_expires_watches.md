# After an interrupted `collections move`, the next start of a cache made resumes fail with 410

Status: fixed.

**Found by** a model tester of changes to the collections.

**How it showed.** The default collections were served, with no record. A move, which prints nothing for 5 s, got SIGTERM after 2 s, and had moved nothing. A client then listed pods, and a second cache started. Its resume got 410 "may have been served under another definition of pods" at both caches (2 runs of 2). The manual promises 410 only if a definition has changed. 0.6.0 has no such wait.

**Cause.** `rule_out` in crates/tidemark/src/collections/caches_of_0_5.rs writes both meanings to the key of 0.5.0, and nothing takes that back if the command ends early. `of_0_5` in crates/kube/src/record.rs dates every name with two meanings at the first record, which the next cache writes.

**Fix.** The command disputes the old meanings with a fixed text that no cache serves, and readers of the key ignore that text. So nothing has to be taken back.

**Test.** `a_move_that_was_only_announced_changes_no_meaning`, and `bugs/scripts/interrupted_move_expires_watches.py`.

**Since 0.8.0** the script is deleted. The command [no longer waits for caches of 0.5.0](../carry-less.md), and its one transaction leaves nothing to interrupt.
