# Behind a proxy, one passed-on watch too many silenced its whole stream

Status: fixed.

**Found by** a model tester of the store's core. 0.4.0 has it too.

**How it showed.** A cache reached the store through HAProxy in `mode http`, or etcd had `--max-concurrent-streams 100`. A client's stream had 101 watches
outside `--prefix`. All of its watches went silent, also one under the prefix, with no error.

**Cause.** A stream's passed-on watches shared one connection. The stream waited with no deadline for each to be created, and so for a free stream on that connection.

**Fix.** If a connection that has other watches does not create one in 2 s, the stream dials another for this watch and the later ones. If that does not create it in
15 s, or the client has no descriptor left, the watch alone is cancelled with a reason. So are the stream's new passed-on watches for the next 15 s, so that the others get their events.
A frozen server's connection fails sooner, which still ends the stream with `Unavailable`, on which clients resume.

**Test.** `stream_limits::a_stream_may_pass_on_more_watches_than_one_connection_carries` and `watches_that_upstream_never_creates_fail_alone`.
The script is `bugs/scripts/watch_beyond_proxy_limit_silences_stream.py`.

**Cost.** Behind such a proxy, the stream pauses for 2 s at each full connection. Each connection counts among the client's descriptors.

**Tried and failed.** Nothing.
