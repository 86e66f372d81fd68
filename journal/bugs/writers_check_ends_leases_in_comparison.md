# Writers check ends leases in comparison

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** While a cache compares its state with etcd's, it passes on no renewal of a writer who is missing from some collection's `writers`, even for a lease that holds only unrelated keys, so every such lease shorter than the comparison ends (0 renewals in 8.5 s, against 42 for the named writer). It takes an ordinary fault (one reset of a cache's connections to etcd), where any collection has `writers`.

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:209 calls `require_writable_keys`, whose LeaseTimeToLive (lease.rs:70) takes the shared lane, which leads nowhere until the comparison is over. `require_no_secret`, just below, tries `ask_for_renewal` first. It is another way round the fix of `comparison_ends_leases`.

**The same mistake elsewhere.** None seen.

**Fix.** The look at a lease's keys is part of each attempt, and takes that attempt's connection on [the path of renewals](../renewals.md).

**Test.** `etcd_api::renewals::any_writer_renews_while_the_pages_of_a_comparison_block_their_connection`. The script is `bugs/scripts/writers_check_ends_leases_in_comparison.py`.

**Cost.** None.
