# `backup --overwrite` replaces a link, and reports a backup that is not where it was sent

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The backup's name was a link to a file on another volume. The command replaced the link with a local file, left the old backup on the volume, and exited with 0. Given a link to standard output, as `/dev/stdout` is, it advised `--overwrite`. With that it replaced the link too, and the pipe got only the line "wrote stdout (544 B)". By reading, root would replace `/dev/stdout` itself in that way, with a file that holds the secrets. It showed in 3 of 3 runs, and not with the file's own name. 0.6.0 has it too.

**Cause.** `download` (`crates/tidemark/src/operate.rs`) renames its temporary file onto the name as it was given. It neither follows a link nor checks that the name is a regular file's.

**Fix.** The command follows a link to a regular file, and refuses any other name that is taken, before it downloads anything.

**Test.** `a_backup_follows_a_link_and_replaces_only_a_regular_file` in `crates/tidemark/tests/cluster/store/backups.rs`, and `bugs/scripts/backup_replaces_link_or_pipe.py`.

**Cost.** A link that leads nowhere is refused, since its volume may not be mounted.

**What failed.** Nothing.
