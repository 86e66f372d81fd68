# Malformed URIs and IPv4-mapped addresses passed name constraints

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** Under an authority with name constraints, 7 of 9 odd names read secrets at the cache, and not at kube-apiserver 1.37. A trusted authority has to sign them.

**Cause.** The verifier took URIs that Go cannot parse, and let an IPv6 range permit an IPv4-mapped address.

**Fix.** `crates/net/src/verifier/uri.rs` checks the scheme, the user, the host, the port and the escapes as Go does. A mapped address lies only in a range of mapped ones. `%25` in a host, the zone of an IPv6 address and a quoted email address are read as in Go too.

**Test.** `TestEveryPortJudgesMalformedNamesAsKubeAPIServerDoes` in `compat/suite` has kube-apiserver and four of our ports judge 81 names, with and without constraints. It failed without the fix. The script is `bugs/scripts/odd_names_pass_constraints.py`.

**Cost.** None.

**Tried and failed.** A first version refused `https://a].good.example/`, which Go takes. That test showed it. It also refused those last three forms, and 12 cases that were added for them failed.
