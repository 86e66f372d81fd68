# Import makes good object unreadable

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** An object without a `spec` that this release has accepted and serves (put twice, never owned) is "damaged" after `import --from`, which says "imported and verified" and stops the lone store for good. The manual and the changelog name only objects written in etcd or under an earlier release; a backup and restore keeps this one readable. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/import.rs:159-169 (`to_record`) copies by Range, which lacks the store's empty note beside a vouched value (crates/mvcc/src/txn.rs:179), but keeps `version` above 1 and no past.

**Fix.** None has been tried.

**Test.** `bugs/scripts/import_makes_good_object_unreadable.py`, which is expected to fail.
