# When the store's disks are slow, a client with tens of thousands of leases loses them although it renews on time

Status: fixed.

**Found by** a model tester of slow disks on all members.

**How it showed.** The manual says that a lease never ends early, and that its time counts only while the store could take a renewal. One client renewed 30,000 leases of 10 s every 5 s, on one stream.
With each sync taking 1 s, a lone store answered under 700 renewals a second, and after 32 s it had ended 4,317 and 4,803 leases with their keys, in 2 runs of 2. Its busiest thread wanted a quarter of a core at most.
Three members with such disks answered 1,353 a second, and had ended 1,856 after 18 s, in one run. Each run stops at the first loss that the client hears of. None was lost with a quick disk, or of 12,000 leases with the slow one.

**Cause.** A renewal holds a seat until it is committed, and a client has 3,072 (`RENEWALS_PER_CLIENT`, `crates/etcd/src/renewals/mod.rs`; a server has 4,096). So only that many are renewed in each commit, and the rest
wait unread. The leader takes two slow commits in a row for a store that works, and counts up to 2 s for each (`crates/store/src/expiry/mod.rs`). Its probe needs no seat, so it passes the renewals that wait for one. By arithmetic, leases end once a client has more than about 3,072 for each commit that fits into a TTL, plus two or three.
[The starved member's entry](starved_member_ends_leases.md) calls slow commits a wrong guess, but tried at most 12,000 leases.

**Fix.** While a commit takes over 100 ms, and the last three have renewed 2,000 leases or more, the leader counts only 100 ms for each tick and its commit (`crates/store/src/expiry/crowding.rs`).
It goes by the renewals that are applied, so it also covers those that wait at a follower or a cache. A flood on quick disks changes nothing, and on slow ones leases still end.

**Test.** `leases_do_not_end_while_slow_commits_keep_their_renewals_unread` in `crates/store/tests/slow_disk.rs`. The script is `bugs/scripts/slow_disk_ends_many_leases.py`.

**Cost.** While both hold, every lease runs slowly, by the ratio of a tick and a commit to a tick: with commits of 2 s, a dead holder's lease lasts 21 times as long.

**Not chosen.** One command for many renewals needs a new format of the log. Counting no time at all would let a flood keep every lease alive.
