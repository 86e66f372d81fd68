# New apiservice leaves old objects

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** For 30 s, consistent lists from memory give the old source's objects, and lack those that kube-apiserver lists. It takes an operator's step (an APIService moves a group from its CRD to an aggregated server). The script's server has the same etcd under another prefix.

**Cause,** with the lines of e512f444. Only a change of CRDs starts a survey (gateway/src/kinds/reflector/survey.rs:47-57), so an APIService waits for the 30 s timer. `stored_revision` is always `None` in this mode, so the check at kinds/routes.rs:263-266 does nothing. Meanwhile probes and short watches are answered by the new server, whose bookmarks "prove" the old objects fresh.

**Fix.** A change of any APIService starts a survey. A custom kind's probes and events also list its APIService, and count only while that names no other server. A built-in group relies on the survey alone, since that list would slow every consistent read.

**Cost.** A cache that may not list APIServices forwards custom kinds. The shipped role allows it.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("an APIService takes the group"), which fails on 0.6.0, and `bugs/scripts/new_apiservice_leaves_old_objects.py`.
