# Import accepts lone stores alias

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** `import --from http://127.0.0.1:P` takes a member at `http://localhost:P`; the lone store's flags then found a store at a member's address, which confirms a put that the cluster never gets. It takes an operator's documented step with another spelling of the address, and later old flags on an empty disk.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/lone_store.rs:36 compares the URLs as text.

**Fix.** None has been tried.

**Test.** `bugs/scripts/import_accepts_lone_stores_alias.py`, which is expected to fail.
