# A proxy's error page reached etcd's clients as a gRPC answer

Status: fixed.

**Found by** a model that read the code against gRPC's specification.

**How it showed.** HAProxy between a cache and the store answered a read with 503. The client's gRPC body was the proxy's HTML, and `etcdctl get --prefix` failed with `Internal: unexpected EOF`, which it does not retry.

**Cause.** A cache took every HTTP status but 404 for the start of an answer.

**Fix.** Only 200 with gRPC's content type is one. Anything else gets the code that the specification gives for its HTTP status, so 503 is `Unavailable`. The outcome of a write is unknown then, since the proxy may have forwarded it.

**Test.** `outcomes::a_proxys_page_gets_the_code_that_grpc_prescribes`, and `bugs/scripts/proxy_page_passed_as_grpc.py`.

**Cost.** None.
