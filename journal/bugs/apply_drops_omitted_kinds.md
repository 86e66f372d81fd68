# Apply drops omitted kinds

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** Stored objects of an omitted kind get 404, with a warning. A redeclared default kind reverts with no warning, and lists as 200 and empty. By hand: services that were redeclared as not `shared` become readable by every node (403, then 200), with no warning. It takes an operator's step: applying a second file.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:113 guards only kinds with `writers`, and compares only names.

**The same mistake elsewhere.** `bare_apply_drops_declared_kinds`.

**Fix.** A file that leaves out a declared collection is refused, unless `--drop` names it. That includes a redeclared default one.

**Test.** `a_file_drops_only_what_the_command_names` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/apply_drops_omitted_kinds.py`.

**Cost.** A script that drops a kind needs the flag.
