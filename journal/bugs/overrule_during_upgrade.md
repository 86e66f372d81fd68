# A cache does not follow the overrule of a member of 0.3.0

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The store served again, and the cache refused all consistent reads for good.

**Cause.** Such a member does not name the history that its own has replaced, so it counted as a stray.

**Fix.** The cache keeps its first connection to such a member. If the identity changes on that connection, the process has been overruled, since a stray would be a new process.

**Test.** `old_members::its_overrule_is_followed`.

**Cost.** It works only if that member has not been restarted between the loss of its majority and the overrule. Otherwise the cache has to be restarted with that member as its `--upstream`. That is no open bug, because it needs a member of 0.3.0, and a release runs only with the one before it. The overrule of a member of 0.4.0 was followed, with and without such a restart.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/overrule_during_upgrade.py` runs 0.5.0 in its place.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
