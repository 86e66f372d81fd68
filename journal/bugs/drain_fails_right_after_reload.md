# Right after a reload, the command that moves nodes found no earlier worker

Status: fixed. No release had it.

**Found by** a model tester, who followed the manual's cut-over.

**How it showed.** The operator reloaded HAProxy, and at once ran our command to close the earlier connections. It failed.

**Cause.** `systemctl reload` returns before the new worker is there.

**Fix.** `tidemark balancer reload` now reloads HAProxy itself, and waits for the new worker. See [cutting over](../cutting-over.md).

**Test.** `TestAFleetMovesToTheCachesInStepsAndBackWithNoRelist` in `compat`. The command that raced is gone, so no script remains.
