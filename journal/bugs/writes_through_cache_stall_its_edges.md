# Writes through a cache made its edges refuse lists

Status: fixed.

**Found by** a model tester of [the lease on the record of definitions](woken_cache_crosses_definition.md), which caused it.

**How it showed.** Clients' puts filled a cache's slow connection to the store. The cache itself answered, but lists at its edge waited 10 s and got 429, in 3 of 3 runs.

**Cause.** The cache passed the edge's reads of the record on behind those puts, so the edge's lease ran out.

**Fix.** A read of one of the caches' own keys is passed on over the probes' connection. At most 128 are at once, so that they cannot hold up a probe.

**Test.** `an_edge_reads_the_record_although_its_caches_connection_for_clients_is_stuck` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost.** Those reads share the probes' connection. An edge's writes of the record, which it makes only while definitions differ, still queue with the clients'.

**Tried and failed.** Nothing.
