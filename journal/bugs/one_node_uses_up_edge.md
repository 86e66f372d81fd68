# One node's watches of long names used up an edge

Status: fixed.

**Found by** a model tester of resource limits.

**How it showed** About 10,000 watches of names with 60,000 letters made an edge refuse another node's list.

**Cause** An edge and its member keep each slice's name, and only the URL limited that. A client's share is counted in watches.

**Fix** A name, a namespace or an owner in a read may have 1,024 bytes. Kubernetes' names have 253.

**Test** `an_overlong_name_namespace_or_owner_is_refused_before_an_edge_follows_it` in `crates/tidemark/tests/cluster/limits/names.rs`.

**Cost** An object with a longer name cannot be read by name over HTTP.

**Tried and failed** Nothing.
