# A cache drops its witness if etcd was founded anew with another token

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** A client resumed into the new etcd and kept its old pods, and an update from a lost version got 200.

**Cause.** A witness counted only if the cluster id or the root of the note was the same.

**Fix.** A witness of [another etcd](../acceptances.md#a-witness-of-another-etcd) makes its cache refuse revisions, until `accept-restore` or the deletion of the file. It writes no verdict, since `--upstream` may be mistyped.

**Cost.** Pointing a cache at another etcd takes one of those steps.

**Test.** `a_witness_of_another_etcd_stops_only_its_own_cache_and_outlasts_the_mistake`, and `bugs/scripts/refounded_etcd_drops_witness.py`.
