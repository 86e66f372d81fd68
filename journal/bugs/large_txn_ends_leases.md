# Large transactions ended leases that were renewed on time

Status: fixed.

**Found by** a model tester, before any release had `--max-txn-ops`.

**How it showed.** With a limit of 10,000, 32 clients of a follower each sent 5,000 deletions and then 5,000 puts. All 20 leases that another client renewed there ended.

**Cause.** The check for duplicate keys compared each put with each earlier deletion, on the threads that read the renewals.

**Fix.** The deletions are kept as ranges that do not overlap, so each put takes one search.

**Test.** `many_puts_after_many_deletions_are_checked`, and `bugs/scripts/large_txn_ends_leases.py`.
