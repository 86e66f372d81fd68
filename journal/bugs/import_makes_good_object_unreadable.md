# The import of a lone store made a good object unreadable

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** An object without a `spec` that this release has accepted and serves (put twice, never owned) is "damaged" after `import --from`, which says "imported and verified" and stops the lone store for good. The manual and the changelog name only objects written in etcd or under an earlier release; a backup and restore keeps this one readable. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/import.rs:159-169 (`to_record`) copies by Range, which lacks the store's empty note beside a vouched value (crates/mvcc/src/txn.rs:179), but keeps `version` above 1 and no past.

**Fix.** A lone store is copied by its backup, which holds its verdicts. The copy is still compared key by key.

**Test.** `an_object_without_a_spec_is_still_served_after_the_import_of_its_lone_store`.

**Cost.** The compressed backup is in memory for a moment. A rehearsal still copies by reading keys.

**What failed.** Nothing.
