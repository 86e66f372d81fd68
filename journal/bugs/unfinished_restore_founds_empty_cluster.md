# An unfinished restore looked like a first boot

Status: fixed.

**Found by** a model tester who followed up other testers' leads.

**How it showed.** `restore` or `import` was killed or ran out of room, and the members were started. They founded an empty cluster, and a running cache listed no pods.

**Cause.** Nothing lasting was written before the snapshot was whole.

**Fix.** Both commands lock the directory and create `unfinished-restore` before they read their source. A member refuses to start on it, and the others wait for that member, as at any first boot. The last step writes the identity into the mark and renames it to `member`.

**Test.** `a_member_refuses_the_directory_of_a_failed_restore_until_one_succeeds` in `crates/tidemark/tests/cluster/store/unfinished_restores.rs`. The Go test of a failed import checked that no directory exists; it now checks that the mark is there and `member` is not.

**Cost.** After a failed command, the operator must repeat it or empty the directory.

**Tried and failed.** Nothing.
