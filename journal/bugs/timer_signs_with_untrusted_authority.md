# The daily renewal signed with an authority that no client trusted yet

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** During a rotation of Kubernetes' authority, `certs --serving-like` gave the caches a certificate from the new one while `apiserver.crt` was still from the old.

**Cause.** Issuers were compared by name, and all of kubeadm's have the same.

**Fix.** The model's signature must be from the authority that signs.

**Test.** `a_serving_certificate_is_not_signed_by_another_authority_of_the_same_name` in `crates/tidemark/tests/cluster/certs.rs`.

**Cost.** The timer fails until `apiserver.crt` is from the new authority.

**Tried and failed.** Nothing.
