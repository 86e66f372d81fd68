# Move misses applied collections

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** `import` says "imported and verified", but the store lacks the record, here with `writers`, that etcd confirmed during the copy. Any ordinary key written then fails the import. It takes a rare coincidence (`collections apply` while an import or export copies).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/verify.rs:150 (`is_data`) skips all of Tidemark's own keys. Since 0.6.0 those include the administrator's record (`tidemark%collections`), which no cache can make again.

**The same mistake elsewhere.** `export` uses the same verifier; `collections move` writes the same keys.

**Fix.** None has been tried.

**Test.** `bugs/scripts/move_misses_applied_collections.py`, which is expected to fail.
