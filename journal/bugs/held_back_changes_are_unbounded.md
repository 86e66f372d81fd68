# With only the API, the changes that wait to be published are not bounded in bytes

Status: fixed.

**Found by** reading.

**How it showed.** While a proxy held a kind's first list, a cache with `--window-bytes 1MiB` read all the 64 MiB of changes that it was offered.

**Cause.** Changes wait for the first list, for the comparison after a watch has moved, and for a reading of their CRD. Only the last had a limit, of 200,000 changes.

**Fix.** All three count against one limit for each kind, `--window-bytes` or 1 GiB. Beyond it the watch is not read.

**Cost.** kube-apiserver may then end the watch. If it has forgotten those changes by the next, the kind starts over.

**Test.** `TestManagedClusterListsBesideItsWatch` ("the changes that wait for a list are bounded in bytes"), which fails without the fix.
