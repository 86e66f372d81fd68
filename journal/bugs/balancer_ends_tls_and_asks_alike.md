# With only the API, a cache accepts a balancer that ends TLS for one name and asks for certificates as kube-apiserver does

Status: open.

**Found by** reasoning about the fix of [the wider hole](balancer_ends_tls_only_for_clusters_name.md), of which this is the rest.

**How it showed.** kube-apiserver had neither `--client-ca-file` nor `--requestheader-client-ca-file`. HAProxy ended TLS for the cluster's name, and passed any other on. The cache got ready.
A balancer that names all of kube-apiserver's authorities and the same signature schemes, as one written in Go can, should pass too.

**Cause.** [The check](../where-tls-ends.md#under-the-clusters-name) tells the two ends apart only by their requests for a client's certificate. Refusing a kube-apiserver that makes none would refuse a lawful set-up.

**A way, tried by hand and not built.** Only the process that gave a session ticket can resume it. We took a TLS 1.3 ticket under the loopback name, and offered it again. 1.34 and 1.37 did the same:

| Offered to | Under the loopback name | Under the cluster's name |
| --- | --- | --- |
| The same kube-apiserver, with or without client CAs | Resumed | Resumed |
| Another kube-apiserver | No | No |
| The script's HAProxy | Resumed | **No** |

So a resumption across names is proof. A refusal needs no timeout either: toss a coin for each name, and refuse after 32 resumptions that all kept their ticket's name. Two things speak against it.

- It rests on Go not tying a ticket to its server name, which nothing promises. If a release began to, every cache would refuse a lawful cluster at its upgrade.
- rustls gives a ticket out only once, and a balancer that takes servers in turn never leads to the same one twice in a row. So it needs a pool of tickets, and by estimate four handshakes for each kube-apiserver in a check, in place of two in all.

**Test.** `bugs/scripts/balancer_ends_tls_and_asks_alike.py`, which is expected to fail.
