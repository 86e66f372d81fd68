# A cache on its own cannot serve `customresourcedefinitions` or `podcertificaterequests` that are declared by group and plural

Status: open.

**Found by** a model tester of the wire formats.

**How it showed.** With `customresourcedefinitions` or `podcertificaterequests` declared, every read that met one object got a 500.

**Cause.** kube-apiserver 1.37 stores both as v1beta1, and `crates/kube/src/builtin.toml` knows them only as v1. A CRD has another shape in each, so it needs a conversion.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/declared_kind_is_unreadable.py`, which is expected to fail.
