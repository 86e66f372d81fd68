# Embedded metadata is not checked

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A write over HTTP stores an embedded resource whose label is a number. kube-apiserver refuses it with 400, and `collections apply` does not refuse the CRD. It takes plain use with a bad object.

**Cause,** with the lines of e512f444. crates/kube/src/schema/dialect.rs:163 demands only `apiVersion` and `kind` of an embedded resource.

**The same mistake elsewhere.** The other differences in journal/schemas.md (Limits), which I did not run.

**Fix.** None has been tried.

**Test.** `bugs/scripts/embedded_metadata_is_not_checked.py`, which is expected to fail.
