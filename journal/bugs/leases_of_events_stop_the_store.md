# One TTL after an election, the leases of Events stopped the store for seconds

Status: fixed.

**Found by** a model tester of the system's limits.

**How it showed.** kube-apiserver puts up to 1,000 Events on a lease. An election starts every lease afresh, so all ran out in one tick. With 600,000 Events no write was taken for 4 s, and with 2 million for 17 s. A cache refused lists meanwhile, and in one run started over.

**Cause.** The leader cut expiries into commands of 2,000 leases, whatever hung on them. A command is applied whole, at about 8 µs a key.

**Fix.** A command holds 4,000 keys, or one larger lease. After a burst of 100,000 keys they go at 30,000 a second, and small, short leases go first (`crates/store/src/expiry/pace.rs`). [The options](../leases.md#expiries-are-cut-and-paced-by-their-keys).

**Test.** `leases_that_run_out_together_end_a_few_thousand_keys_at_a_time` in `crates/store/tests/slow_disk.rs`, and those of the pace in `crates/store/src/expiry/tests.rs`. The script is `bugs/scripts/leases_of_events_stop_the_store.py`.

**Cost.** By arithmetic, the last of 600,000 Events goes 17 s late, and the last of 2 million about a minute. Each command now waits for two commits, where four went side by side.

**What remains.** One lease ends in one revision, however many keys it has. Revocations that clients ask for are not paced.
