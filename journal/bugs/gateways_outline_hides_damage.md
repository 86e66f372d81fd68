# A gateway's outline made a standalone cache serve a damaged value

Status: fixed.

**Found by** a model tester of [outlines between caches](../keeping-etcd-busy.md), before any release had that.

**How it showed.** A cache in front of kube-apiserver and a standalone one started together on one etcd. For the pages that the first had read, the second served a pod under another namespace's key with 200.

**Cause.** A gateway does not check a value against its key, and its outlines had the same id as anybody's.

**Fix.** They have an id that only gateways take.

**Test.** `only_a_gateway_takes_a_gateways_outline`, and `bugs/scripts/gateways_outline_hides_damage.py`.
