# A fork confirmed a renewal through a cache that was comparing its state

Status: fixed.

**Found by** a model that read the fix of [leases that ended during a comparison](comparison_ends_leases.md). That fix had brought the bug, and no release has it in this form.

**How it showed.** The first member of a store that had grown to three came back with its disk from before that, and [served alone](former_sole_voter_serves_alone.md). While the cache compared its state with that fork, it confirmed the renewal of a lease that the store had revoked.

**Cause.** Renewals went to whichever server was being compared. Only for etcd had the cache checked that server's members.

**Fix.** They go there only if that server would win [the vote](../trust.md#may-another-history-replace-mine) for another history: most of the voters that the cache knows stand behind it. No other store can then be running, so the lease does live for as long as the answer says. If the comparison still fails, most members have gone back to older disks, which the promises exclude. In front of etcd the cache would follow that server whichever way the comparison ends.

**Test.** `continuity::a_fork_that_is_being_compared_confirms_no_renewal` failed without the fix. The script is `bugs/scripts/fork_confirms_renewal.py`.

**Cost.** Renewals wait for the comparison, as writes do, if most voters changed while the cache was out of touch. Behind caches, or an etcd that hides its members, they wait until over half of the addresses answer.

**Tried and failed.** Nothing was built. Sending the renewal and holding its answer back would keep the lease, but etcd's client gives a lease up when no answer comes within its TTL.
