# One Txn of value compares stopped all writes

Status: fixed.

**Found by** a model tester who loaded the servers with odd requests.

**How it showed.** 63 × 63 compares of 500 values of 250 KiB stayed under the limit of 2 million keys, and kept every member busy for over 100 s.

**Cause.** The limit counted keys, and a compare of values unpacks each whole value.

**Fix.** One function, `Cost` in `crates/kv`, prices every Txn that a member or a cache decides, before any work. It counts the keys visited, the past states rewound, and the bytes of the values compared or sorted by. Over 2 million keys or 512 MiB, the Txn is refused. A write's price also counts towards what may wait, so that few costly ones queue together.

**Test.** `compares_of_values_count_by_their_bytes` in `crates/tidemark/tests/cluster/store/costly_requests.rs`.

**Cost.** Such a Txn now gets `request is too large`. The price is from the state at admission, since members of different releases must apply a committed Txn alike. A range can grow by the writes that are in flight, so a Txn may compare the values of at most 128 ranges.

**Tried and failed.** Nothing.
