# gRPC by its specification

**A call's deadline is kept by its HTTP/2 connection, and a malformed call gets etcd's status.** This stands.

We frame gRPC ourselves, and had tested it only with clients that behave. A model reviewer found that `grpc-timeout` was ignored: a Lock with 500 ms was still open after 8 s, where etcd reset it after 0.6 s.
Go's client hides this, as it cancels its own calls. So the front end was read against gRPC's `PROTOCOL-HTTP2.md`, and against grpc-go 1.84 where that leaves the code open.

| Request | Before | Now |
|---|---|---|
| Its deadline passes | Nothing | The stream is reset with `CANCEL`. The next server is given the time that is left |
| `grpc-timeout` is zero, or malformed | Served | `DeadlineExceeded`; 400 and `Internal` |
| `content-type` is not gRPC's | Served: a Put as `text/plain` was stored | 415 |
| HTTP/1.1 | Served, though its status is in trailers | 505 |
| `grpc-encoding` is unknown | Served unless a message was compressed | `Unimplemented`, with `grpc-accept-encoding: gzip` |
| A message is compressed unannounced, or its flag is above 1 | Served | `Internal` |
| A message is missing, cut short, or does not inflate or decode | `InvalidArgument` | `Internal` |
| The status names a very long key | Could pass the 8 KiB that clients allow | Its message is cut at 2 KiB |

## Where to keep the deadline

| Option | Verdict |
|---|---|
| A timeout around the handler, and another in the response's body | Two places and a timer for each call. A body that waits for its reader is not polled, so it would outlive its deadline. A status in the middle of a message would read as damage |
| **A field in the stream's row** | Chosen. The connection has one timer already, and a reset is what the specification asks for. It ends the call as a client's cancellation does, which every handler already allows for |

A call with no deadline costs one lookup of a header and 16 bytes in its row, and reads no clock. Nothing was timed.

A reset says nothing about a write's outcome, and the cache sends nothing again after it. The forwarded time is rounded up, so that the first server ends the call before the next one does.
A Lock that a cache [runs itself](locks-in-front-of-etcd.md) forwards none, because it has to give up its place afterwards.

## Left as it is

- A stalled reader's stream is reset with `INTERNAL_ERROR`. A comment claimed that clients retry that, but etcd's does so only for watches. The one code that reads retry is `REFUSED_STREAM`, which would be untrue.
- Messages after the first of a unary call are ignored. To refuse them, every call would have to wait for the end of its request.
- The services between members, and the operator's, keep no deadline. Their only clients are ours, which send none.
- Header values with outer white space are accepted, as by etcd.
