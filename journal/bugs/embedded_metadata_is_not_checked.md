# Embedded metadata is not checked

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A write over HTTP stores an embedded resource whose label is a number. kube-apiserver refuses it with 400, and `collections apply` does not refuse the CRD. It takes plain use with a bad object.

**Cause,** with the lines of e512f444. crates/kube/src/schema/dialect.rs:163 demands only `apiVersion` and `kind` of an embedded resource.

**The same mistake elsewhere.** The other differences in journal/schemas.md (Limits), which I did not run.

**Fix.** An embedded resource's `metadata` must fit Go's `ObjectMeta`, and its `apiVersion` and `kind` must be strings that are not empty. Otherwise the write gets 422. The spelling of its names and labels is not checked, since no reader fails for that.

**Test.** `the_metadata_of_an_embedded_resource_must_fit_its_go_type` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/embedded_metadata_is_not_checked.py`.

**Cost.** None.
