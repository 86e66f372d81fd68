# An informer kept the old IP families of a very old headless service

Status: fixed.

**Found by** a model that looked for defaults that depend on a flag.

**How it showed.** A headless service was stored with no `ipFamilies`. kube-apiserver came back with IPv6 first in `--service-cluster-ip-range`, and the cache restarted too. An informer resumed and kept `[IPv4, IPv6]`, where a list gave `[IPv6, IPv4]`. Adding a second family changes nothing, and a cache that keeps running notices.

**Cause.** The [record of defaults](../new-defaults.md) has the release and the gates, and not this flag.

**Fix.** While the store has such a service, services are treated like [a kind with a conversion webhook](upgraded_webhook_is_missed.md): a watch resumes from before the cache followed them only where kube-apiserver would.
An encrypted service counts too, since the cache cannot tell. For both, the history also ends if the kind is located again after such a resume and before its first list, because that list would have nothing to be compared with. No test forces that moment.

A resume from the very revision at which kube-apiserver had started was still served, as that of a quiet kind. The cache's own write of the record had hidden that, until the record moved onto the feed. Now a refusal by kube-apiserver also ends the search for a quiet past.

No other flag has this effect in 1.37. Only services and claims have a hook that completes them on a read, and that of claims takes no setting. The defaults and conversions of built-in kinds read only feature gates.

**Test.** `TestGatewayHasInformersOfAServiceWithoutIPFamiliesListAgainAfterKubeAPIServerRestarts` in `compat/suite` failed without the fix. It also demands the resume in a cluster with no such service, and after a restart of the cache alone.
The script is `bugs/scripts/new_ip_families_are_missed.py`.

**Cost.** One pass over the stored services when the cache begins to follow them. In a cluster with such a service, their informers list again after a restart of both kube-apiserver and the cache, and the first resume at a new cache waits for up to 1 s more.

**Tried and failed.** Only by reading, to put the family into the record. kube-apiserver hides its flags before 1.36, and it left the ServiceCIDR as it was when it came back with another range. The `kubernetes` service has its family stored.
What it shows for the old service would do, but the record would then change whenever such a service comes or goes, and every kind would be listed again.
