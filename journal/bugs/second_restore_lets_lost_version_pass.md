# After the manual's remedy for a restore without the bump, a lost version passes as a precondition

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** A PUT from a lost version was refused. The operator took a new snapshot and restored it with the bump. The same PUT then replaced a confirmed write.

**Cause.** The bump ended the alarm, but every key kept its reused revision.

**Fix.** The alarm lasts until [every key has been written again](../acceptances.md#after-a-documented-restore-of-reused-revisions), by a cache or by `accept-restore`.

**Cost.** One write for each key, and room for it. With a large etcd, or a cache that may not write all keys, the remedy takes `accept-restore` too. A compare of `create_revision` or `version` is still not guarded afterwards.

**Test.** `after_a_documented_restore_of_reused_revisions_a_cache_or_the_operator_renews_every_key`, and `bugs/scripts/second_restore_lets_lost_version_pass.py`.
