# With only the API, a cache accepts a balancer that ends TLS for one name and asks for certificates as kube-apiserver does

Status: open.

**Found by** reasoning about the fix of [the wider hole](balancer_ends_tls_only_for_clusters_name.md), of which this is the rest.

**How it showed.** kube-apiserver had neither `--client-ca-file` nor `--requestheader-client-ca-file`. HAProxy ended TLS for the cluster's name, and passed any other on. The cache got ready.
A balancer that names all of kube-apiserver's authorities and the same signature schemes, as one written in Go can, should pass too.

**Cause.** [The check](../where-tls-ends.md#under-the-clusters-name) tells the two ends apart only by their requests for a client's certificate. Refusing a kube-apiserver that makes none would refuse a lawful set-up.

**A way, not tried.** Only the process that gave a session ticket can resume it, so a ticket from the cluster's name that works under the loopback name would be proof.
But each try must meet the same process again, and a lawful balancer with many kube-apiservers can prevent that for long.

**Test.** `bugs/scripts/balancer_ends_tls_and_asks_alike.py`, which is expected to fail.
