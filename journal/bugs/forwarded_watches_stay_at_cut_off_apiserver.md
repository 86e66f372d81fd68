# Forwarded watches stay at cut off apiserver

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** No new client of that cache gets a forwarded streamed list (secrets here), while the cache stays ready and the cluster's own address serves each. It takes an ordinary fault (the same).

**Cause,** with the lines of e512f444. gateway/src/apiservers/health.rs:55-58: all forwarded watches share the unchecked `Lane::Bare` connection.

**Fix.** None has been tried.

**Test.** `bugs/scripts/forwarded_watches_stay_at_cut_off_apiserver.py`, which is expected to fail.
