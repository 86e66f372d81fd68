# Proxy makes client write twice

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** 10 of 10 puts by etcdctl took effect twice. It takes HAProxy in `mode http`, and one broken connection.

**Cause,** with the lines of e512f444. The server sends nothing before it applies a write, so HAProxy resets with REFUSED_STREAM, and gRPC repeats.

**Fix.** Once a server has read a client's write, it sends the response's headers and a PING. It makes the write only when the PING is acknowledged (`crates/etcd/src/grpc/early_head.rs`). HAProxy refuses no stream whose headers it has, so gRPC repeats nothing. This covers every call that writes, Lock, Campaign and leases included. Tidemark's own processes are spared, as they take no reset for proof.

**What is left.** A proxy that acknowledges the PING, and still refuses the stream afterwards.

**Test.** `TestAWriteIsMadeOnlyOnceItsClientHasTheHeadersOfTheResponse` in `compat/suite`. The script is `bugs/scripts/proxy_makes_client_write_twice.py`.

**Cost.** One round trip to the client or its proxy for each write, and for each Txn that only reads. Most refusals of a write now come in trailers. A client must answer pings, as HTTP/2 demands.

**What failed.** Nothing.
