# With only the API, a cache accepted a balancer that ends TLS for one name and asks for certificates as kube-apiserver does

Status: fixed.

**Found by** reasoning about the fix of [the wider hole](balancer_ends_tls_only_for_clusters_name.md), of which this is the rest.

**How it showed.** kube-apiserver had neither `--client-ca-file` nor `--requestheader-client-ca-file`. HAProxy ended TLS for the cluster's name, and passed any other on. Both were set to pick the same cipher suite and key exchange, since [a difference in those is noticed](balancer_ends_tls_and_asks_for_nothing.md). The cache got ready.
A balancer that names all of kube-apiserver's authorities and the same signature schemes, as one written in Go can, should pass too.

**Cause.** [The check](../where-tls-ends.md#under-the-clusters-name) told the two ends apart only by those choices, and by their requests for a client's certificate. Refusing a kube-apiserver that makes none would refuse a lawful set-up.

**Fix.** The check also compares the first frame of HTTP/2, which has the server's settings. One process sends the same under every name, and kube-apiserver's are neither Go's defaults nor HAProxy's. It costs at most one more round trip for each handshake.
What is left is [a balancer that has been given those settings](balancer_imitates_apiserver.md).

**Session tickets, tried by hand and rejected.** Only the process that gave a session ticket can resume it. We took a TLS 1.3 ticket under the loopback name, and offered it again. 1.34 and 1.37 did the same:

| Offered to | Under the loopback name | Under the cluster's name |
| --- | --- | --- |
| The same kube-apiserver, with or without client CAs | Resumed | Resumed |
| Another kube-apiserver | No | No |
| The script's HAProxy | Resumed | **No** |

So a resumption across names proves that all is well. But closing the hole takes a refusal, and **the lack of such a resumption proves nothing.**

- A server may tie a ticket to its name, and before TLS 1.3 it must (RFC 6066, section 3). Go does not today, and nothing promises that. Other servers have begun to, as a security fix (nginx, CVE-2025-23419).
- If Go did, every cache would refuse a lawful cluster at a patch release that its provider installs unannounced. That is an outage for all such users, against a rare mistake in the set-up.
- Refusing only for the releases that we have tried would be safe, but would leave the hole open for every later one.

The present check has no such risk, since it compares only what one process decides with one setting.

**Test.** `TestManagedClusterRefusesOtherSettingsOfHTTP2UnderTheClustersName`, and `bugs/scripts/balancer_ends_tls_and_asks_alike.py`.
