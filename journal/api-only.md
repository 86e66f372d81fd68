# A cache with only the Kubernetes API

## The barrier

**The rule.** A consistent read of a resource may be answered once the resource's *position* has reached the revision of a *probe* that was sent after the read arrived.

- A probe is a consistent list of one name in one namespace. Its revision is that of the resource's etcd.
- The position is a revision up to which the cache has every change. It moves in two ways only:
  1. The one long watch brings an event or a bookmark.
  2. Another unfiltered watch has shown that nothing changed after revision *a* and up to *b*, and the position has reached *a*. It then moves to *b*.
- A probe that answers with less than the position had when it was sent means another history. Nothing passes after that.

**Why that is right.** It needs four promises of the Kubernetes API, and one fact about kube-apiserver.

1. A list that names no revision is the most recent. So a write that was acknowledged before the read arrived has a revision at or below the probe's.
2. Revisions of one resource compare as integers. Those of two resources are never compared, since they may lie in two etcds.
3. A watch from a revision shows every later change in order, or fails. The long watch is always opened at the position, so after an event at *r* the cache has all changes below *r*.
4. A bookmark covers all that came before it on its own watch. A short watch that began at *a*, or whose last event was at *a*, and that then gets a bookmark at *b*, proves the range empty on every server.
5. kube-apiserver writes one object in a revision. So the event at *r* is all of *r*. Only Events, which expire together, and programs that write to etcd themselves break this.

No step uses a clock, or knows which process answered. Timers decide only when to ask, so if kube-apiserver changes when it sends bookmarks, reads get slow and not wrong.
