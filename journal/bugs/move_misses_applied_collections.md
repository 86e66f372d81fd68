# A move missed a change of the collections

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `import` says "imported and verified", but the store lacks the record, here with `writers`, that etcd confirmed during the copy. Any ordinary key written then fails the import. It takes a rare coincidence (`collections apply` while an import or export copies).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/verify.rs:150 (`is_data`) skips all of Tidemark's own keys. Since 0.6.0 those include the administrator's record (`tidemark%collections`), which no cache can make again.

**The same mistake elsewhere.** `export` uses the same verifier; `collections move` writes the same keys.

**Fix.** A record of collections counts as data, in the comparison and in the events after it. Only the keys that caches write again by themselves are excused. Import and export share that rule.

**Test.** `a_change_of_the_collections_fails_a_move`.

**Cost.** A cache that records a new prefix during the copy fails the move too.

**What failed.** Nothing.
