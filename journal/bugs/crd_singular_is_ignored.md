# A CRD's `singular` and `listKind` were dropped without a word

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** A CRD's `singular` and `listKind` are dropped with no warning, so `kubectl get pool web` finds no such resource, and lists have another kind than the CRD says. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/crd.rs:55-61 copies neither; discovery.rs:109 and render/json.rs:38 make them up from the kind.

**Fix.** An unusual singular becomes a short name, by which clients find the kind too. An unusual `listKind` is [still not served](crd_list_kind_is_not_served.md), and `collections apply` names it among the CRD's parts that are not.

**Test.** `a_crds_own_singular_finds_its_kind_and_its_own_list_kind_is_named`, and `bugs/scripts/crd_singular_is_ignored.py`.

**Cost.** Such a file has to be applied again.

**Rejected, by reasoning.** Two new keys in the record would stop every server of 0.6.0 from serving that collection. That holds for `listKind` alone too. Refusing such a CRD would stop a cache that starts with it today.
