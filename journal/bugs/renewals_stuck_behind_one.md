# One frozen follower ended all leases that were renewed through a cache

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** The follower that a cache used was frozen. The cache moved on at once, but 200 leases of 6 s ended and their keys were deleted.

**Cause.** Renewals are answered in order. One that had gone to the frozen member waited 10 s for a ping to fail, and after 256 more the cache stopped reading the stream.

**Fix.** A renewal with no answer is sent again after 250 ms, and then at doubling distances of up to 2 s, by whichever server got it from the client. A cache first probes for a member that answers. The first success counts, and earlier attempts go on meanwhile.

**Test.** `etcd_api::passed_on::a_renewal_that_is_stuck_is_sent_again_so_that_those_behind_it_go_on` hung without the fix. The script is `bugs/scripts/renewals_stuck_behind_one.py`.

**Cost.** While the store takes over 250 ms for a write, it gets each renewal two or more times, and at most eight. The answers behind a stuck renewal wait until it has been sent again.

**Tried and failed.** Answering in any order failed `leases_and_status_pass_through`. etcd answers in order, and a client may rely on that. Repeating at every server on the way multiplied the attempts: a model tester saw a member grow by 168 MB in an outage with 8,000 leases.
