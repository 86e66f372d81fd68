# Counting the events that a passed-on resume stands on

**Result.** A passed-on watch from revision R goes to kube-apiserver as one from R−1. The cache drops the first event of R, and answers 410 at a second.
It needs no flag, wherever events are stored. The decision stands.

## The problem

A lease's expiry deletes many of Kubernetes' events in one revision. A client whose connection broke among them resumed from that revision, and
[kept 197 of 200 events that were gone](bugs/passed_on_resume_skips_rest_of_revision.md). kube-apiserver alone does the same.
Nothing in the request tells that client from one that has the whole revision. So both must list again, and their new list must not have that revision.

## Finding out whether a revision has several events

| Option | Outcome |
|---|---|
| Ask the mirror | Built earlier. With events in an etcd of their own the client kept 173 of 200 |
| Give the deletions of R the revision R−1, or replay all of R | Not built. Clients would get deletions twice, or of objects that they never had |
| Mark a list's revision as whole, as with a leading zero | Not built. Kubernetes promises numbers that compare, and every encoding of a list would need rewriting |
| **Watch from R−1 and count** | Chosen. kube-apiserver applies the client's own selectors, in whichever etcd it uses. It costs one more event |

## Which watches are counted

kube-apiserver writes one key at a time, and gives a lease only to events. But an operator's `etcdctl del --prefix` puts several events of any kind in one revision,
and any kind can be passed on: as a table, on a WebSocket, or for a caller who impersonates.

Counting all of them would cost needless relists. A watch cache serves no watch from before its own first list, so R−1 fails if R is that list's revision. A custom kind's watch cache starts at its first read,
so in a quiet cluster the first `kubectl get -w` would fail.

So there is one exception: the kind is known to lie in the cache's store, and the mirror knows that R changed one key at most. It knows the revision of each list that it has passed on lately.
A kind lies there if the cache has located it, or holds its CRD. Events are never located.

At first, aggregated kinds and those in another etcd were not counted, because the cache cannot move their stores on. That [left the wrong answer](bugs/uncounted_resume_in_other_store.md).

| Option for those | Outcome |
|---|---|
| Count, and answer 410 until the store's next write | Built first. It never costs an event, but [informers listed in a loop](bugs/restart_in_quiet_store_loops_lists.md) after every restart of a quiet server |
| Watch from R if the server refuses R−1 | Not built. A server that crashes inside R and restarts is exactly the one that refuses |
| **Count. If that fails and the store is still at R, compare exact lists at R−1 and R** | Chosen. If one object differs at most, later resumes from R are not counted. It costs each cache two lists and one 410 |

A resource version that is no number is passed on as it is. If a server sends an object from before R, it has ignored the revision, and the cache drops nothing more.

## No loop of relists

In a quiet cluster the new list has revision R again. The first fix failed 4 of 4 watches from a new list for that reason.

| Step | What it covers |
|---|---|
| Before a list is passed on, write the advance key if the store's newest revision changed several keys | Events in the cache's etcd. The first watch is served |
| Before a 410 is sent, make a consistent list of one object | A watch cache, which would otherwise answer the informer's next list at R |
| If that list of events is still at R, write the event `kube-system/tidemark-resume-point` | Events in another etcd. The second watch is served |

The last two also run if kube-apiserver itself fails the watch from R−1.

The plan was a flag with the address of the events' etcd, to write the advance key there. Without that flag the default would have been a loop, until kube-apiserver's compactor
next writes, within 5 min. The event needs no address and no second client. It costs one narrow right, and watchers of `kube-system` see it. If the right is missing, `tidemark status` says so.

To spare the first watch in another etcd too, each list would need two more counts of all events. That was not built: a cluster that gives events their own etcd is seldom quiet.

## What was easy to miss

- Only the first event of a table names its columns. If that one is dropped, the cache moves them to the next.
- A bookmark from before R would take the client back, and it would get R's event twice. So it is dropped.
- A WebSocket's pong is no event.
- Wrong guess: tables come in CBOR too. kube-apiserver answers 406, so that code was deleted.
- A watch that should move still waits for the end of a run of deletions. That helps a client that next reaches kube-apiserver itself.

## Checked

`bugs/scripts/passed_on_resume_in_each_form.py` resumes in 14 forms: JSON, protobuf and CBOR, whole and as metadata, and tables, each with and without a WebSocket.
From three deletions each gets 410. From one change each gets kube-apiserver's own events. It does so for events in either etcd, and for config maps.
