# With only the API, a cache accepted HAProxy ending TLS for one name, if nobody asked for a certificate

Status: fixed.

**Found by** reasoning about the fix of [the wider hole](balancer_ends_tls_only_for_clusters_name.md).

**How it showed.** kube-apiserver had neither `--client-ca-file` nor `--requestheader-client-ca-file`. HAProxy ended TLS for the cluster's name, and passed any other on. The cache got ready.

**Cause.** The check told the two ends apart only by their requests for a client's certificate, and neither made one.

**Fix.** It also compares the cipher suite and the key exchange, which kube-apiserver picks without regard to the name. Go prefers AES-128 and ML-KEM, while OpenSSL 3.0 picks AES-256 and does not know ML-KEM.
It [missed a balancer that chooses as kube-apiserver does](balancer_ends_tls_and_asks_alike.md).

**Test.** `bugs/scripts/balancer_ends_tls_and_asks_for_nothing.py`.
