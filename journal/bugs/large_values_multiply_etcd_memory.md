# A starting cache added gigabytes to etcd's heap

Status: fixed.

**Found by** a model tester of caches in front of etcd.

**How it showed.** For 500 values of 1 MiB, etcd sent the data two or three times, and its heap grew by 1.6 to 2.5 GB.

**Cause.** A page was 500 keys whatever their size, and one that did not arrive in time was asked for again at the same size.

**Fix.** A stream's first page has 8 keys. Later ones grow at most eightfold, towards 8 MiB by the sizes of the last, and start small again after a failure. etcd tells no sizes beforehand, so a page in which large values follow small ones can still be large, once.

**Test.** `crates/tidemark/tests/cluster/upstream_bounds.rs`: `a_starting_cache_asks_etcd_for_large_values_a_few_at_a_time`.

**Cost.** Two more calls for each of a refill's twelve streams.

**Tried and failed.** Nothing.
