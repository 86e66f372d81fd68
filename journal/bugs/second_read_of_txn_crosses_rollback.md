# After a rollback of etcd, a transaction read at a lost revision if it also read at an earlier one

Status: fixed.

**Found by** a model that moved the checks of revisions into [one type](../validity.md).

**How it showed.** etcd started from an older copy of its disk while a cache was paused, and then passed a lost revision, 8. The cache refused a Range at 8. But a transaction with one read at an earlier revision and one at 8 got the new history's value for both, for a key that the cache held and for one that it passed on. It showed in each of two runs, one of them with 0.7.0.

**Cause.** Only a transaction's oldest revision was checked. That suffices for a floor, but the revisions in doubt also lie in spans.

**Fix.** Each read from memory checks its own revision, and a transaction that is passed on has all of its revisions checked.

**Test.** `every_read_of_a_transaction_is_checked_and_not_only_the_oldest`, and `bugs/scripts/second_read_of_txn_crosses_rollback.py`.
