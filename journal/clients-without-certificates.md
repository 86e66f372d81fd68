# Health checks, and certificates that rustls refuses

**Problem.** A kubelet's probe has no client certificate, so it could not check a TLS port. The balancer had one, which could read
every object.

| Option | Result |
|---|---|
| A second, plain port for probes | One more flag, socket and firewall rule. It stays up when the real port is stuck |
| **The same port, with the certificate optional and one gate in `net`** | No setting. A service never sees such a request unless it is a health check |

**Plain text as well.** With `check-ssl`, HAProxy 2.6 allows a check's handshake no more than the check interval, whatever
`timeout check` says. Our interval is 250 ms, for [good reason](balancer.md). The kernel completes a plain connection even for a paused
process, so only the answer waits, and that gets 2 s. A TLS port therefore looks at a connection's first byte. With three caches on
loopback, and one stopped five times for 1.1 s, it was marked down five times with `check-ssl` and never without. A stop of 6 s still
marks it down. The cost: the check no longer notices an expired server certificate, which has an alert of its own.

**Version 1 and `CA:TRUE`.** openssl 3.0 makes both by default, etcd accepts them, and rustls refuses them before it looks at any
signature. Explaining the refusal would have been enough for our own certificates, but not for a cache in front of kube-apiserver,
whose users already hold theirs. Building paths ourselves is not safe, so only a certificate signed directly by a configured
authority is accepted: one signature, the dates, and the extensions.
