# Two of Kubernetes' resources could not be declared by group and plural

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed.** With `customresourcedefinitions` or `podcertificaterequests` declared, every read that met one object got a 500.

**Cause.** kube-apiserver 1.37 stores both as v1beta1, and `crates/kube/src/builtin.toml` knew them only as v1.

**Fix.** A pod certificate request's v1 only lacks two fields, which the conversion to JSON leaves out, so v1beta1 is an equivalent version. A CRD has another shape in each, and is converted when it is decoded (`crates/kube/src/json/stored_crd.rs`). Three CRDs with common and separate schemas, columns and a webhook then read as at kube-apiserver 1.37, in metadata, spec and status.

**Test.** `what_a_stored_crd_says_for_all_versions_is_served_in_each` and `a_pod_certificate_request_is_served_without_the_fields_that_v1_dropped` in `crates/kube/tests/protocol/stored_versions.rs`.

**Cost.** A cache that declares CRDs holds each twice. Its JSON has some members in another order than kube-apiserver's.

**Tried and failed.** Nothing.
