# Counts of compressed bytes told a node whether it had guessed another node's value

Status: fixed.

**Found by** a model tester of connections and limits.

**How it showed.** A node wrote a guess at 16 characters of another node's password into its own task's status. A right guess saved about 11 bytes in each of two counts that its certificate may read, in 3 of 3 runs:

| Count | Grows when |
| --- | --- |
| A cache's `tidemark_cache_sent_bytes_total` | Anybody lists the collection with gzip, as Go's client does from another machine |
| The store's `tidemark_etcd_sent_bytes_total{method="Scan"}` | A full cache starts |

A node must learn nothing of other nodes' objects. It takes `owner-writes`, neighbouring keys, a quiet cluster, and one such list or start by somebody else for each guess. A whole password was not recovered, nor was that tried.

**Cause.** A list's block (`Block::compress`, called at crates/cache/src/http/encoding.rs:235 and for shared blocks) and a copy's block (crates/kv/src/block.rs) are compressed as a whole, across owners, and the counts are of the compressed bytes. [Packing each value by itself](../no-shared-bases.md#what-is-left) names the second and not the first.

**Fix.** `/metrics` shows no counter of bytes to a caller that is no monitor and may not read secrets. It goes by the names' ending, so a new counter is covered too.

**Test.** `clients::counts_of_compressed_bytes_are_hidden_from_callers_that_may_not_read_everything`, and the script.

**Cost.** A Prometheus with a reader's certificate loses those series.

**Tried and failed.** Only by reasoning: compressing each object of a list or a copy by itself. Nearly all of gzip's gain on a list is from the repeats between objects, and a fleet's relist needs it. So whoever can watch the network still sees those lengths, as with kube-apiserver.
