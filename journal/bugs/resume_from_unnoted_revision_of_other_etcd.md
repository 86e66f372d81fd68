# An informer keeps the objects of a busy other etcd whose revision was a little ahead

Status: fixed.

**Found by** the author of [the fix for an etcd that was ahead](resume_from_other_etcd_that_was_ahead.md), which leaves it.

**How it showed.** An override was removed, and an informer resumed with no 410 from a revision of the other etcd that no cache had noted. This etcd must pass that revision between the resource's return and the resume. By reading, the same holds for an earlier revision, until this etcd has passed the noted one.

**Cause.** Both etcds issue the same number, and a resume bears nothing else. Caches look at the other etcd only every 2 min.

**Fix.** The resource [waits for the operator](../floors.md#a-resource-that-returns), as after a restore without a bump.

**Test.** `crates/gateway/tests/gateway/returned.rs`, `bugs/scripts/resume_from_unnoted_revision_of_other_etcd.py`, and `returned_resource_waits_for_operator.py` for the acceptance.

**Tried and failed.** Refusing every revision that the other etcd may have issued, with a floor 1,000 above the noted one. The script's resume then got 410. But so did 3 of 3 watches from new lists, since this etcd stood at 218 and the floor at 1,361. No informer of the resource works until this etcd gets there, and the other may be millions ahead. The 1,000 is also a guess.

**Why a cache cannot close it alone.** In one run, a list before the return gave `old-1` and `old-2` at revision 511, and one after it gave `new` at 511. One client may hold either, and its resume is the same request, at the same cache and the same store. So both get one answer, which must be 410. That goes for every number that the other etcd has issued. No cache can learn the highest: it sees that etcd only through kube-apiserver, and a client can write and list there between the cache's last look and the restart. So a cache that is always right must refuse every resume of the resource, until the operator says that no client holds such a revision. kube-apiserver needs the bare number in preconditions, so the two revisions cannot be marked either.

Looking more often would narrow the script's case. It would leave the earlier revisions, which this etcd issues again on its way to the noted one.
