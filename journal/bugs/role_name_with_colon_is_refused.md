# A role with a colon in its name was refused

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A role named `shop:reader` got 422, as did every IPv6 `IPAddress`. kube-apiserver creates them.

**Cause.** Only Events were exempt from the rule for subdomains.

**Fix.** The kinds whose names Kubernetes does not hold to that rule take any name of up to 253 bytes that fits in a path.

**Test.** `a_role_may_have_any_name_that_fits_in_a_path` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/role_name_with_colon_is_refused.py`.
