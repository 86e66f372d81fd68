# Who gets in

The cache speaks to kube-apiserver as a front proxy, so whomever it believes, kube-apiserver believes. Two ways in were found by
comparing it with a real kube-apiserver: chains that only we trusted, and rights that outlived their revocation.

## Chains

rustls treats a listed certificate as a bare name and key, and ignores key usages. A `CA:FALSE` client in the client CA file, or an
expired root, could sign a `system:masters` certificate. It also refuses two forms that openssl makes by default, for which we had a
second path that checked even less.

| Option | Outcome |
| --- | --- |
| Keep rustls's verifier, and check the path that it found | It stops at its first path, refuses version 1, `CA:TRUE` clients, listed leaves and critical policies, and constrains other names than Go does. Two verifiers would stay. Not built |
| Ask kube-apiserver | It has no review for certificates, and stores have no kube-apiserver |
| **Follow Go's rules in one verifier of our own** | About 1,000 lines over x509-parser, with signatures checked by aws-lc. It serves every port, and the servers that we dial |

The test has 1,000 seeded chains judged by kube-apiserver 1.34 and 1.37, and by four of our ports. About half are trusted.

A wrong guess was that kube-apiserver has one verdict. 1.34 takes a URI with no domain under name constraints of another sort, and 1.37
does not: 3 chains in 1,000. We follow the stricter. We also still refuse RSA under 2048 bits and P-224, which aws-lc's
usual algorithms leave out. Escapes in the host of a URI and quoted email addresses are judged by simpler rules than Go's.

kube-apiserver verifies at every request. A connection here keeps its verdict with a digest of the authorities and the span in which
no certificate begins or ends, so a request costs a comparison. The port and the gateway share it, which leaves one verification for each
connection. Before there were two, and another every 10 s. The gateway takes one `stat` of `--ca` for each request, because
kube-apiserver hears of a change to its file at once.

## Other front proxies

A balancer that ends TLS got 401 from the cache and 200 from kube-apiserver. Since 4b2c5f3 the cache takes such a proxy's word. Believing the list that kube-apiserver publishes
would be simplest, but it never takes an authority or a name off that list. So an authority counts only if it also signs the cache's own proxy certificate, and a name only if it is
the cache's own or is given in `--requestheader-allowed-names`. This is a matter of rights, so nothing was measured.

## Revoked rights

A yes was kept for 5 s, and local rules used a state up to 2 s old. Both let a revoked user read a secret that was rotated later.

Reviews now work like probes: one is under way for each question, and all who come meanwhile share the next. Tokens get no
exception. kube-apiserver remembers a good token for 10 s, but an answer does not say how many are left, so any time that we add is too much.

Local rules need a state that was proven after the request arrived.

| Option | Outcome |
| --- | --- |
| Prove, judge, then read | Two barriers in a row for a consistent read |
| Hand the proof to the read | One barrier and one judgement, but every way of reading must learn to carry a proof |
| **Judge, then prove and read side by side, then judge again** | One barrier, and the read knows nothing of it. The first judgement keeps strangers from causing work |

A read that names an old revision, or none, now waits for a probe as well. Without a proof in 3 s, a review decides, since
kube-apiserver goes on answering those while etcd has no quorum. A read that the cache puts off with 429 is not reviewed, so a
lagging cache does not hand a fleet's retries to kube-apiserver.

## The cache's own credential

`kubeadm kubeconfig user` makes a certificate that kubeadm never renews, and the manual had it copied to every node. A
service account's token would need a secret or a renewing agent. The cache already holds a certificate that can be anybody and that kubeadm
does renew, so a kubeconfig with no user now makes it speak as `tidemark` through that one.

## The rules in 0.6.0

**Identity headers that a client sends are removed.** If a caller with a certificate sends a header that neither HTTP nor Kubernetes uses, the cache first asks the
kube-apiserver on that connection, with a SelfSubjectReview, whether it reads an identity from it. The header is passed on only after a no. If a review takes over 2 s, the cache
asks nothing and removes such headers for the next 30 s.
