# An informer keeps the old form if it changes caches after a CRD was applied late

Status: open.

Restart the informer.

**Found by** a model that read what [the fix for a CRD that is applied late](definition_applied_late.md) had left.

**How it showed.** Four CRDs gained a default, while a relay held back what etcd sent one of two kube-apiservers about CRDs. A few seconds later a cache listed two of the kinds without the default.
It was killed, and that kube-apiserver caught up. A new cache listed the default, and served a resume from the earlier list with no 410.

**Cause.** kube-apiserver does not say which generation of a CRD it applies. Only the cache that has handed out the old form can see that a later list differs, and it tells no other cache.

**Narrowed.** That case is [fixed](kind_listed_at_late_apiserver.md): the cache lists only where the OpenAPI document shows the new schema. Three remain:

- The change does not show in the schema, as with a new conversion.
- The client listed at the late kube-apiserver itself, or was passed on to it and then changes caches.
- The document is ahead of the kind's handler. Both follow one informer in kube-apiserver, and nothing orders them.

**Test.** `bugs/scripts/resume_after_late_definition.py` shows the first if the cache follows one of the kinds at the late kube-apiserver. A cache that asks that one for the CRDs themselves waits for it.

**Why it stays open.** Two runs give the new cache the same etcd, the same lists and the same resume. In one, both kube-apiservers applied the CRD at once, and the resume has to be served, or informers of custom kinds list again at every restart of a cache.
In the other, the first cache listed at one that was late, and the resume has to be refused. To tell them apart, caches would have to record in etcd what they were shown of each kind, or default, prune and convert objects themselves. An informer at kube-apiserver has the same fault.
