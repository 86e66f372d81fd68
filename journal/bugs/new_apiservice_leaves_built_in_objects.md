# With only the API, consistent lists give the old objects for seconds after an APIService takes a built-in group

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A consistent list must equal kube-apiserver's. `policy/v1` was moved to an aggregated server while one connection of the cache was 0.7 s
late. After kube-apiserver had begun to list the new server's objects, two consistent lists at the cache gave the old ones, and the first right one came after
about 3 s. It showed in 3 of 3 runs, on 1.34 and 1.37, and not in a run with 20 ms of delay. On 0.6.0 it lasted 27 s.

**Cause.** A built-in group relies on the survey that `crates/gateway/src/kinds/reflector/survey.rs:54` starts, and its barrier does not wait for that.

**Fix.** Each probe of a built-in kind also lists its APIService on the same connection, and counts only if that names no other server. The list has
`resourceVersion=0`: the process routes by the same watch cache, and a consistent list could take 100 ms.

**Cost.** One more small request for each probe. A cache that may not list APIServices learns of none, as before. The shipped role allows it.

**Test.** `TestManagedClusterListsBesideItsWatch` ("an APIService takes a built-in group"), which fails without the fix, and
`bugs/scripts/new_apiservice_leaves_built_in_objects.py`.
