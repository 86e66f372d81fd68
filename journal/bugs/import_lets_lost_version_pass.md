# After the import of a rolled-back etcd, an update from a lost version replaces a confirmed write

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** etcd was restored without the bump, and confirmed another version of a config map at the revision of a lost one. The cache, which had seen both, refused revisions and an update from the lost version. `tidemark import` then said "imported and verified", with no warning.
The same cache followed the store, and the same update got 200 and replaced the confirmed write. docs/guarantees.md says that the refusal lasts until a documented restore or `accept-restore`, and neither was run.

**Cause.** `crates/tidemark/src/migrate/import.rs` keeps every key's revisions, and never judges the note `tidemark_etcd_history`, which it copies. At our store a cache has no doubts (`saw_store`, called in `crates/mirror/src/restores/mod.rs`). The new history's higher revision protects resumes, but not preconditions.

**The same mistake elsewhere.** By reading, an import also ends the doubts that follow a restart of all of etcd. `second_restore_lets_lost_version_pass` is the same loss through another command, and a fix in the caches for that one does not cover this.

**Fix.** The import refuses a source whose note says that revisions were reused, and names `tidemark accept-restore`. It looks at the note in the copy, and again just before it finishes.

**Test.** `store::lone_stores::a_source_whose_caches_refuse_revisions_is_imported_only_once_that_is_accepted`, which also shows the import after the acceptance. The script is `bugs/scripts/import_lets_lost_version_pass.py`.

**Cost.** The refusal comes after the copy.

**What remains.** An import still ends the doubts that follow a restart of all of etcd, and knows of no rollback that a cache could not note. Giving the keys new revisions would cover both, but the manual promises that they keep theirs. It was not tried.
