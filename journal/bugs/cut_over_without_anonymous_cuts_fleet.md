# With `--anonymous-auth=false`, the first step of the cut-over cut off the fleet

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** After `tidemark balancer config --percent 10` and `tidemark balancer reload`, 17 of 20 nodes reached no server. The reload exited with 0.

**Cause.** HAProxy checked the kube-apiservers by an anonymous `GET /readyz`, got 401, and marked all down. The reload closed working connections without asking whether the new process had a server. The second port's backups had the same check.

**Fix.** Both checks take 401 for well, so there they show only that kube-apiserver runs. They do not take 403, which a starting one may answer.
Before each node's connections are closed, every route in use must have a server that has passed a check, or the reload stops after 10 s. The way back needs no cache, and 100% needs no kube-apiserver.
The command has since come to [try the servers before it reloads](reload_loads_file_without_servers.md), too. In a file of the operator's own, one usable server anywhere is enough.

**Test.** `bugs/scripts/cut_over_without_anonymous_cuts_fleet.py`, `TestAFleetMovesToTheCachesInStepsAndBackWithNoRelist`, and `only_the_routes_in_use_need_a_server_that_has_passed_a_check` in `crates/tidemark`.
