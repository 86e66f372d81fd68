# Large gzipped requests waited for each other's memory

Status: fixed.

**Found by** a model that read the code for root causes.

**How it showed.** Eight gzipped requests that together filled their client's share of memory all timed out.

**Cause.** Each claimed memory for its compressed bytes, and then, still holding that, for the inflated ones.

**Fix.** A large compressed request claims at once all that it may need, and gives back the excess when it is inflated (`crates/etcd/src/grpc/reader.rs`).

**Test.** `gzipped_messages_that_fill_their_clients_share_do_not_wait_for_each_other`. There is no script.

**Cost.** A client can have only seven requests in transit that are over 64 KiB when gzipped. More wait their turn.
