# One slow reader took a cache's whole share of large reads at a member

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** A reader held 16 slow passed-on lists at a cache. Every other client's passed-on list was refused.

**Cause.** The member counted all that a cache passes on against the cache's certificate, whose quarter is exactly one client's quarter at the cache.

**Fix.** A passed-on call carries a number for its client, in `tidemark-client`, and the next server gives each number its own share. It heeds that only from a caller who may read secrets, as a cache may.

**Test.** `etcd_api::passed_on::one_slow_reader_of_a_cache_leaves_its_other_clients_their_share_of_the_store` failed without the fix. The script is `bugs/scripts/one_reader_takes_caches_share.py`.

**Cost.** A new header, which members of 0.4.0 ignore. A caller with the right to secrets can take more than a quarter.

**Tried and failed.** Nothing.
