# Lock calls at a cache failed when a lost majority returned

Status: fixed.

**Found by** a model tester of the fix for [lock_waits_at_cut_off_member](lock_waits_at_cut_off_member.md), which caused it. No release had it.

**How it showed.** After an outage of 4 s, every waiting call failed as cut off, and lost its place.

**Cause.** The cache looked at the call's member the moment that any member answered, before that one had heard of the new leader.

**Fix.** It looks 5 s later, and only if the store then answers at once.

**Test.** `etcd_api::passed_on::a_lock_call_outlasts_an_outage_from_which_its_member_is_the_last_to_recover` failed without the fix. The script is `bugs/scripts/lock_waiters_fail_when_majority_returns.py`.

**Cost.** A call at a member that really is cut off fails 5 s later.

**Tried and failed.** Nothing.
