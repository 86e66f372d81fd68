# Cancelled Txns kept a member's cores busy for minutes

Status: fixed.

**Found by** a model tester who loaded the servers with odd requests.

**How it showed.** A reader sent one Txn of 63 × 63 sorted Ranges for each core, and hung up. An edge answered 429 and the member answered no large read.

**Cause.** Such a Txn had no limit, ran without a pause, and gave back its slot among the large reads when its caller left.

**Fix.** It is [refused by its price](read_txn_takes_gigabytes.md). A large read also keeps its slot until its work has ended.

**Test.** `a_filtered_read_counts_every_key_that_it_visits_on_a_member_and_a_cache` in `crates/tidemark/tests/cluster/store/costly_requests.rs` covers the refusal. No test forces the slot's part.

**Cost.** See there.

**Tried and failed.** Nothing.
