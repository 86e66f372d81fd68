# Standing in for kube-apiserver

**Problem.** Reproductions with stock clients showed clients worse off at the cache than at kube-apiserver. Python's client kept 499 of 2,003 objects after a
watch was cut in its initial state. A scheduler lost its lease beside a healthy second server. Each fix below has a test in
`compat/suite` that failed before it. None of these choices was a matter of speed, so only the chosen option was built.

## Ending a passed-on watch

| Option | For | Against |
| --- | --- | --- |
| Always end cleanly, as before | An informer resumes | Loses the rest of a state |
| Always reset | Safe | On HTTP/2 every informer lists again when one kube-apiserver dies |
| Send an ERROR event | Go's client notices it on HTTP/1.1 too | After a 410 Python's client resumes once anyway, and a client that skips errors sees a clean end |
| **Follow the events, and reset only inside the state** | Both of the first two | The stream cannot be gzipped, and only a bookmark or a change shows where a state ends |

So the cache asks for bookmarks and drops them. A table's first event names the columns even if it is a bookmark, so tables get none.
For those, and for servers that send no closing bookmark, kube-apiserver's own clean end is believed once the stream has paused for 500 ms. That
is a judgement and no proof. [A list has since taken its place](bugs/paused_state_ends_cleanly.md).

A wrong guess: WebSockets seemed safe, since the tunnel invents no closing frame. But kube-apiserver sends one at its timeout, and did so after 33 of 200
objects. They now go through the same code.

From memory, the gateway used to drop the body wherever it stood. It now tells the watch's writer, which alone knows the safe points.

## Sending clients away

Closing the port would suit a balancer with no health check best, but takes `/livez` and `/metrics` with it. The cache closes its connections
instead, and each later one after its answer. A failing `/readyz` is not enough of a reason: kube-apiserver's fails without a quorum too, and still
serves. `/readyz?exclude=etcd&exclude=etcd-readiness` tells the two apart, and flow control exempts it.

Without a quorum, reads that need no proof are passed on and not served from memory. kube-apiserver then decides how long it serves them, and the
cache needs no rule of its own. That happens only when kube-apiserver has lost etcd too. Passing on whenever the cache is stale would hand a relist storm
to kube-apiserver just when the cache is overloaded.

New connections used to begin with a consistent read of a config map, so none could be made without a quorum. That read now names revision 0.

## Telling a restart from a GOAWAY

| Option | Against |
| --- | --- |
| Count new connections, as before | `--goaway-chance` makes one every few seconds |
| Hold one HTTP/1.1 connection open | Behind a balancer it watches only one of the servers |
| kube-apiserver's identity lease | It is written after the server has begun to answer, and names no address |
| **`process_start_time_seconds` from `/metrics/slis`, first on each connection** | One more right in `rights.yaml` |

## The wire

One test sends several hundred requests to both servers, over both protocols and on two releases. Beyond the reported headers and `Accept`, it found that:

- errors were encoded like the object, and kube-apiserver negotiates them apart;
- `limit=` and `timeoutSeconds=` were accepted;
- `sendInitialEvents` without `allowWatchBookmarks` got a bookmark.

Reading kube-apiserver's source added indentation for curl, the body of `/readyz`, header sizes and counts, three timeouts, and a server that takes fewer than 100 streams.

The test compares JSON as values and by its number of lines. Byte for byte, 153 cases differed, and 135 of those only in the order of members and in escapes.
The `http` crate refuses URLs over 64 KiB and a few raw characters that Go accepts. Only a fork of it would change that.

## The rules in 0.6.0

| What happens | Inside the initial state | After it |
| --- | --- | --- |
| The kind changes its way, memory can serve a watch that it [left to kube-apiserver](../docs/kubernetes-operations.md#when-the-cache-cannot-answer-in-time), or the connection is asked to close | The state is finished first | A clean end |
| The cache cannot convert an object to JSON, as with a field of a newer release | The watch is passed on from its start | A clean end before that event. The resume is passed on |
| The kind's CRD is deleted | The state is finished first | A clean end after the last deletion. 410 if kube-apiserver does not show the changes before that within 3 s |
| kube-apiserver dies | The stream is broken off | A clean end |
| kube-apiserver ends a passed-on watch | The stream is broken off, unless a list shows that the state was whole | A clean end |
| The cache stops before the client has read the state | The stream is broken off | |

To see where the state of a passed-on watch ends, the cache asks kube-apiserver for bookmarks, and drops them if the client did not ask.
A table watch without bookmarks counts as inside its state until an object is modified or deleted. If a watch has to end before either, the cache lists
the same objects' metadata as the caller, and ends the watch cleanly only if it has sent them all. It does that for up to 10,000 objects, and not with `includeObject=None`. A passed-on watch is never gzipped.
A lease's expiry deletes many objects in one revision, so after a deletion the cache ends a passed-on watch only at another kind of event, or after a pause of 0.5 s.
On a WebSocket, a clean end is a closing frame with code 1000.

A request whose connection kube-apiserver sheds, as with `--goaway-chance`, is sent again if its body is at most 4 MiB.
