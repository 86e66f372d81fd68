# An informer keeps the old form if it changes caches after a CRD was applied late

Status: fixed.

**Found by** a model that read what [the fix for a CRD that is applied late](definition_applied_late.md) had left.

**How it showed.** Four CRDs gained a default, while a relay held back what etcd sent one of two kube-apiservers about CRDs. A few seconds later a cache listed two of the kinds without the default.
It was killed, and that kube-apiserver caught up. A new cache listed the default, and served a resume from the earlier list with no 410.

**Cause.** kube-apiserver does not say which generation of a CRD it applies. Only the cache that has handed out the old form can see that a later list differs, and it tells no other cache.

**Fix.** A kube-apiserver's own watch cache does show which generation it has heard of. A cache lists only where that is the present one. It also asks every ready kube-apiserver, notes in etcd that one is late, and raises the [floor](../floors.md) once all have caught up. Any cache can finish that. A list that shows another form than the last one now raises the floor for all caches too.

**Test.** `TestGatewayResumesNothingFromWhileAKubeAPIServerHadNotHeardOfAChangedCRD` in `compat/`, and `bugs/scripts/resume_after_late_definition.py`.

**Cost.** A second relist if a kube-apiserver was late. One small request to each kube-apiserver for each changed CRD in use, whenever one comes or goes.

**Not covered.** [A late kube-apiserver that no cache finds to be late](resume_from_unreached_late_apiserver.md).
