# An import took another spelling of the lone store's address for a new member's

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** `import --from http://127.0.0.1:P` takes a member at `http://localhost:P`; the lone store's flags then found a store at a member's address, which confirms a put that the cluster never gets. It takes an operator's documented step with another spelling of the address, and later old flags on an empty disk.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/lone_store.rs:36 compares the URLs as text.

**Fix.** While the lone store still runs, the import asks each new member's address which cluster answers there, and refuses if it is the source. That covers other names and proxies alike.

**Test.** `an_import_refuses_another_name_for_the_lone_stores_address`.

**Cost.** Up to 5 s more, if a new member's address drops packets.

**What failed.** Nothing else was built. Founding by an order closes the case of the empty disk too, but not that of a copy of the lone store's disk, so the check stays.
