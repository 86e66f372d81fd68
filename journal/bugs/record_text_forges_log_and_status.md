# Record text forges log and status

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** The `moved-to` of a record that a non-administrator may create goes raw into every cache's log and into `tidemark status`: forged lines, and an escape sequence on the operator's terminal. That write also stops all reads over HTTP, by the cache's own log. It takes a writer with secrets who means harm, where no record of collections exists yet (the default).

**Cause,** with the lines of e512f444. crates/mirror/src/definitions/mod.rs:171-175 formats it in; keeper.rs:190 logs it as the message; crates/tidemark/src/status.rs:84 prints every problem as it came.

**Fix.** No client can create a record any more: [that takes a cache or an administrator](writer_with_secrets_changes_collections.md). A `moved-to` that one of those writes is still printed as it is.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/record_text_forges_log_and_status.py`.
