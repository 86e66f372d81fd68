# In front of etcd, a Txn with only compares read stale data

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** With no fault, a compare of a key outside `--prefix` missed an acknowledged write in 4 to 19% of tries.

**Cause.** The cache passed the Txn on unchanged. etcd takes a Txn with no operations for serializable, and answers it from a follower's own state.

**Fix.** Such a Txn is passed on with a linearizable count of its first key in the failure branch. The cache takes that response out of the answer.

**Test.** `etcd_api::passed_on::a_txn_with_only_compares_is_linearizable_in_front_of_a_member_of_etcd_that_lags` failed without the fix. The script is `bugs/scripts/compare_only_txn_is_stale.py`.

**Cost.** etcd does a linearizable read for it.

**Tried and failed.** Nothing.
