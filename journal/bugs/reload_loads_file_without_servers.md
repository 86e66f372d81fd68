# `balancer reload` loaded a file that led to no server

Status: fixed.

**Found by** reading the code of [an earlier fix](cut_over_without_anonymous_cuts_fleet.md).

**How it showed.** With a wrong address in `--caches` or `--apiservers`, the command failed and cut nobody. But HAProxy had reloaded by then, so new connections failed until the operator acted.

**Cause.** The command knew the new servers only from the new worker's statistics.

**Fix.** It asks HAProxy for the names of its files, reads them, and makes HAProxy's own check of the servers in each route. It reloads only once one of each has passed, and gives up after 10 s. The check after the reload remains, and is the only one for an operator's own sections, for servers with host names, and where the command cannot read the files, of which it warns.

**Cost.** The command must reach the servers itself.

**Test.** `a_file_whose_caches_are_not_there_is_never_loaded` in the cluster tests, and `TestAFleetMovesToTheCachesInStepsAndBackWithNoRelist`.
