# At the limit on connections

**A full server hears every connection out before it refuses it.** Another member then moves to descriptors that are kept for members, and
a liveness probe or a scrape is answered. This stands since `5fcad6c`.

## The problem

A connection was judged when it was accepted, when nothing tells a member from a client. With three members at a limit of 512 open files and 500
idle clients on each, two pauses of 4 s stopped all writes until the clients left: clients took the places that the members' broken connections had freed.
etcd kept serving, because its peers have a port of their own. The same refusal gave `/livez` a 429, so a kubelet would restart a healthy cache.

## Options

| Option | Verdict |
| --- | --- |
| A second port for members | Changes every member's settings and URLs, and cannot be rolled out one process at a time |
| Know members by their addresses | Fails behind NAT, and wherever clients share a member's machine. Does nothing for probes |
| Judge at the first request, and close connections that find no place to be heard in | Idle clients take those places too, so a member gets in only by luck |
| **The same, but let them wait in the kernel's queue, and cut idle ones short** | Chosen |

Only the last was built. There are 144 places to be heard in. While all are taken, a connection has 250 ms for its handshake and as long for its request, so
by arithmetic the queue moves by at least 288 connections a second if every client is idle, and at the speed of handshakes if they ask for something.
A member waits 3 s for a connection. So some thousands of clients that are over the limit, stay silent and redial at once can still delay it.

With the change, the same six pauses left the store writing (one run, on 32 shared cores at a load of about 70).

`/readyz` is still refused, on purpose: a balancer then sends new clients to a cache that has room.

## Key exchanges

rustls ranks key exchanges by itself, and prefers P-384 and P-521 to the share that a client has sent ([accepting-a-storm](accepting-a-storm.md#handshakes)).
So a port reads the hello first, and offers those two only to a client that has neither X25519 nor P-256. Go's clients now get X25519MLKEM768, as from kube-apiserver.

| The server's part of one exchange | Microseconds of CPU, three runs of 2,000 on the same busy machine |
| --- | --- |
| X25519 | 51, 51, 52 |
| X25519MLKEM768 | 60, 87, 83 |
| P-256 | 57, 88, 86 |
| P-384 | 227, 312, 286 |

That adds about 0.3 core-seconds to a storm of 8,000 handshakes. The fleet simulator offers only X25519, so its figures leave this out.

## The rules in 0.6.0

| Limit | Value | Beyond it |
|---|---|---|
| Connections that a cache opens for a client's passed-on watch stream, Observe or RangeStream | Each counts as one more connection of that client's | `too many watches`, or `too many requests` |
| Connections beyond those limits that are being heard at once | 144, each with 5 s for its handshake and 5 s for its request | Those times shrink to 250 ms, and later connections wait to be accepted |
| Connections of other members to a full member | 48 | Refused like a client |
| Time for the TLS handshake and the first bytes | 10 s; 500 ms while connections that have shown no certificate exceed their three quarters | Closed |
| A connection without a certificate, on a TLS port | One health check, within 10 s | Closed |
| Unsent bytes for one connection | 128 KiB in the kernel; 256 KiB in TLS; 512 KiB of frames; the current chunk of each stream | The answer waits for the reader |
| Unread bytes of requests on an HTTP/2 connection | 256 KiB for a stream that waits to be read, 4 MiB for one that is being read | The client waits |
