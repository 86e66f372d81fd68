# Commented block breaks crd

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `collections apply` refuses a CRD with 33 comment lines in a row after a key such as `properties:` ("too many buffered comments while looking ahead"), as when a field is commented out. It does at 34 of the 133 lines of the example's CRD. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/crd.rs:14, serde_saphyr's default budget.

**The same mistake elsewhere.** The same budget refuses, with "budget breached", 100 aliases of one anchor, a schema of 30 nested objects, 250,000 nodes, and a bundle of 1,025 documents. kubectl and kube-apiserver took all four (as a dry run).

**Fix.** The reader skips comments, and has no budget for a CRD, which is the operator's own file. Its limits on the expansion of aliases stay.

**Test.** `a_crd_may_have_long_comments_and_a_deep_schema` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/commented_block_breaks_crd.py`.

**Cost.** None.
