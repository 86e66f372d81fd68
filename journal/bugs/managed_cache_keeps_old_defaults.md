# Managed cache keeps old defaults

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, consistent lists keep an object's old form after the last kube-apiserver with the old gates has gone (still after 30 s). It takes an operator's step: a rolling restart of kube-apiserver with another feature gate.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:92 moves the long watch to any process of the same release, and keeps the state.

**Fix.** Whenever the long watch moves, the kind is listed exactly at the position. Consistent reads wait until that list has been found equal to the cache's state. If it differs, watchers get 410, and nobody resumes from before the next run. See [the rule for connections](../api-only.md#each-connection-stands-alone). One exception remains, by reading: a service or a claim is fetched over a pooled connection after each change, so one that is written while both sets of gates run can keep the other's form until the watch next moves.

**Cost.** Each move of a watch takes one list of its kind. The pages of a list now come one after the other.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the next process has other defaults"), which fails on 0.6.0, and `bugs/scripts/managed_cache_keeps_old_defaults.py`.
