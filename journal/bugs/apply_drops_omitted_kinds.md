# Apply drops omitted kinds

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** Stored objects of an omitted kind get 404, with a warning. A redeclared default kind reverts with no warning, and lists as 200 and empty. By hand: services that were redeclared as not `shared` become readable by every node (403, then 200), with no warning. It takes an operator's step: applying a second file.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:113 guards only kinds with `writers`, and compares only names.

**The same mistake elsewhere.** `bare_apply_drops_declared_kinds`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/apply_drops_omitted_kinds.py`, which is expected to fail.
