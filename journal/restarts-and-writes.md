# Failing no write that was never sent

**Problem.** etcd's Go client does not retry a write. A member that was loading refused writes with `Unavailable`, one that was
stopping dropped those under way, and a cache gave up when it could not connect. Two rolling restarts of three members under 16
writers, half of them through a cache, failed 3,755 of 61,875 puts. etcd avoids most of this by not speaking HTTP/2 to clients until
it is ready, so that their balancer skips it.

| Option for a member that is not serving | Drawback |
| --- | --- |
| Stay silent, as etcd does | Clients and peers share one port, and a recovering member must hear its peers |
| Hold the write until it serves | A large member loads for longer than a client's deadline, while two others could have answered |
| Refuse in words that the Go client does retry ("rpc not supported for learner") | It is untrue, and helps no other client |
| Reset the stream with REFUSED_STREAM | gRPC retries only once, perhaps on the same member |
| **Pass the write to another member** | One more hop, while it lasts |

Only the last was built. It reuses the cache's code for passing requests on. The member is in its own list of substitutes, so when
nobody else serves, the same loop holds the write until it does. The same run now fails 0 of 65,434.

A cache does not walk its list of members. It starts a probe, which already finds a member that answers, and sends again.

**What we got wrong.** We assumed that a dead member shows as a failure to connect. Behind a TCP proxy it does not: the proxy
accepts, hyper sends the request at once, and the connection closes, which looks like a crash in the middle of a write. So the
dialer now waits for the server's first byte, as gRPC's Go client does. That costs one round trip for each new connection.
