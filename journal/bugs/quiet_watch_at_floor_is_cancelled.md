# In front of etcd, a quiet watch from exactly the window's floor was cancelled

Status: fixed.

**Found by** a model tester of the fixes to needless relists and reissued revisions.

**How it showed.** A watch of an unchanged key was cancelled as compacted, although one from further back was served. 0.4.0 served it.

**Cause.** [Watches at the floor](watch_at_compacted_head.md) were all passed on to etcd, which had compacted further.

**Fix.** Only those are passed on whose keys are not known to have been quiet.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `in_front_of_etcd_a_quiet_key_resumes_from_exactly_the_floor`.

**Cost.** None known.

**Tried and failed.** Nothing.
