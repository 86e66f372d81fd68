# With a raised `--max-txn-ops`, a Txn of little work was refused

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** With `--max-txn-ops 1000` and 201 small keys, a Txn that compared the values of 129 ranges of one byte was "too large". So was one that read one key at 150 revisions, 2,000 events back.

**Cause.** Two prices in `crates/kv/src/cost.rs` counted operations, and were set so that 128 fit.

**Fix.** Both go by the work. A range that is compared by value has a least price because it may grow, and a new value is read once for each range that holds it. So only ranges that overlap pay that price.
And a Txn's past states are made in one pass, each from the next (`View::with_checkpoints_at`), so it pays for the events between them. Before, each was rewound by itself, and again if 64 others had come between.

**Test.** `store::costly_requests::a_raised_limit_allows_many_small_compares_and_many_revisions_that_lie_close`. The script is `bugs/scripts/raised_txn_limit_refuses_small_work.py`.

**Cost.** A Txn that only reads also makes the past states of the branch that it does not take. It always paid for them.

**What remains.** More than 128 ranges that overlap, or about as many revisions that each lie over 1,900 events apart, are still refused. Scaling those prices by the flag would let one Txn do 80 times the work.
