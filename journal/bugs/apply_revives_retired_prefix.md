# `collections apply` revived a retired prefix

Status: fixed.

**Found by** a model tester of the fixes for writes, before their release.

**How it showed.** After a move and the deletion of the old copy, `collections apply FILE` with no `--prefix` gave the retired prefix a new record. The right cache then refused after a restart, and an old one listed no pods.

**Cause.** The command looked for the move only in the record, which had been deleted.

**Fix.** Without a usable record it reads [the note in the prefix's listing](deleted_prefix_is_served_again.md), as a cache does.

**Test.** `a_retired_prefix_stays_retired_when_its_keys_are_deleted` in `crates/tidemark/tests/cluster/http_api/record_of_collections.rs`, and `bugs/scripts/apply_revives_retired_prefix.py`.
