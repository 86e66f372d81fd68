# Where TLS ends

**Result.** A cache with only the Kubernetes API makes no connection to an address at which something other than kube-apiserver ends TLS. That closed two bugs that we had
taken for impossible to fix. It costs kube-apiserver two handshakes a second for each cache. The decision stands. No provider was tested.

## The problem

No process has a name in this mode, so the cache [reasons by connection](api-only.md#each-connection-stands-alone). A balancer that ends TLS can give each request of one
connection to another process. Lists then [kept old defaults](bugs/http_balancer_hides_other_defaults.md), and [a revoked user went on reading](bugs/http_balancer_hides_revocation.md).
Those two entries have the attempts to live with such a balancer.

## The rule

Each kube-apiserver makes a certificate at its start, for its own loopback client, and shows it to whoever names the server `apiserver-loopback-client`. Its subject is that
name, an `@` and the time. The cache makes that handshake on a connection of its own, and sends no request on it (`gateway/src/apiservers/tls_end.rs`).

| The handshake | What follows |
| --- | --- |
| Shows that certificate | The cache dials as usual, and checks again each second |
| Shows another, or ends with a TLS alert | Every dial fails with the reason, and so does `/readyz`. The long watches are closed, and no request uses a pooled connection again. That lasts until 20 checks in a row have passed, since an address can lead to several balancers |
| Gets no answer | Each dial first makes the check itself, until one is answered |
| Is closed | The same. After [20 in a row](bugs/balancer_that_drops_other_names_stays_in_use.md), no request uses a pooled connection again |

A balancer that passes TCP on but routes by server name fails the check too. `--balancer-passes-tcp` turns the check off for it.

## Under the cluster's name

A balancer can [end TLS for the cluster's name alone](bugs/balancer_ends_tls_only_for_clusters_name.md). kube-apiserver has one setting for client certificates, whatever the name. So each check
makes a second handshake, as a real connection does, and compares the requests for a certificate: whether there is one, its authorities and its signature schemes. The schemes tell HAProxy from Go even if the authorities are the same. The cipher suite and the key exchange are [compared too](bugs/balancer_ends_tls_and_asks_for_nothing.md), and so are [the settings of HTTP/2](bugs/balancer_ends_tls_and_asks_alike.md).

Lawful kube-apiservers differ during a rotation or an upgrade. So after a difference the check goes on, and passes as soon as one request has come under both names. It fails after 40 handshakes.
A coin picks each further name, since strict turns would fall in step with a balancer that takes two servers in turn. A balancer that ignores names, with d different requests behind it,
is then refused at most once in 2^(38-d) checks, whatever its weights. The price is 40 handshakes a check at an address that is refused in this way.

## Options

| Option | Verdict |
| --- | --- |
| Check before every dial | Not built. Dials would come in pairs, so a balancer that takes two servers in turn would lead all real connections to one of them |
| Check only at the start, and when a long watch reopens | Not built. Reviews have connections of their own, and can meet a new balancer while the old one still carries the watches |
| Stop serving from memory, and go on forwarding | Not built. An unready cache gets no clients anyway, and one refusal at the dial covers every path |
| End the handshake as soon as the certificate has come | kube-apiserver would log an error each second |

**What is left.** If a balancer is switched to end TLS with no interruption, the cache notices at its next check, about a second later. It does not notice one that
[ends TLS only for the cluster's name and imitates kube-apiserver](bugs/balancer_imitates_apiserver.md), or does so for only some of those connections. At an address where one connection in three ended at a balancer, a new cache served for 4 s before a check met that.
