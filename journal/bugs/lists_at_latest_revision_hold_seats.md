# With only the API, a list that names the latest change's revision waits for two proofs, and fills its priority level meanwhile

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A list is to [take its seats only after its proof](waiting_lists_fill_priority_level.md), so that an idle cache admits what kube-apiserver
admits. A config map was updated every 3 s. Clients in a level that rejects listed ten times a second with that update's `resourceVersion`, as an informer does
that lists again. A cache that used 10% of a core refused 49 and 57 of 120 lists, in 2 of 2 runs. kube-apiserver served all. So did the cache when the lists
were consistent, and so did a build from before 332b446c.

With no level, eight such lists (not older, or exact) took 1.9 to 2.1 s while other kinds were written. Consistent ones took 0.3 to 1.6 s, and the earlier build
took at most 0.06 s. The manual does not name this wait.

**Cause.** `state_from` (`crates/cache/src/http/source.rs:75`) first calls `latest_state(Age::Any)`, which takes the seats. That state now ends before the latest
change, so the list waits for a proof at line 81 and for a second one at line 86, and holds its seats through both.

**Fix.** A list takes its seats only once its state has reached the revision. It uses the state of its first proof if that suffices.

**Cost.** Such a list still waits for one proof, as a consistent one does.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a list from a revision that waits for its proof has no seat"), which fails without the fix, and
`bugs/scripts/lists_at_latest_revision_hold_seats.py`.
