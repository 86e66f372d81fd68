# Under an authority with name constraints, some malformed URIs and IPv4-mapped addresses in a client's certificate pass, which Go refuses

Status: open.

**Found by** a model tester of the known limits.

**How it showed.** Under an authority with name constraints, 7 of 9 odd names read secrets at the cache, and not at kube-apiserver 1.37. A trusted authority has to sign them.

**Cause.** `crates/net/src/verifier/names.rs` takes URIs that Go cannot parse, and lets an IPv6 range permit an IPv4-mapped address.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/odd_names_pass_constraints.py`, which is expected to fail.
