# An informer keeps the old IP families of a very old headless service

Status: open.

**Found by** a model that looked for defaults that depend on a flag.

**How it showed.** A headless service was stored with no `ipFamilies`. kube-apiserver came back with IPv6 first in `--service-cluster-ip-range`, and the cache restarted too. An informer resumed and kept `[IPv4, IPv6]`, where a list gave `[IPv6, IPv4]`. Adding a second family changes nothing, and a cache that keeps running notices.

**Cause.** The [record of defaults](../new-defaults.md) has the release and the gates, and not this flag.

**Fix.** None yet.

**Tried and failed.** Nothing was built. kube-apiserver hides its flags before 1.36. Services could resume [only where kube-apiserver would](upgraded_webhook_is_missed.md) while such an object exists, but then every node of such a cluster would list them again after each restart of both.

**Test.** `bugs/scripts/new_ip_families_are_missed.py`, which is expected to fail.
