# A reading of the gateway against kube-apiserver's source

**Problem.** Most of the gateway had just been rewritten, and each earlier reading had found faults that the tests missed. So it was read whole
once more, apart from the writing of it, beside Kubernetes 1.37.3. Each suspicion got a test against a real kube-apiserver, which failed first
(`compat/suite/gateway_corners_test.go`), except where the table says otherwise. None of the choices was a matter of speed, so only the chosen option was built.

## What was found

| Fault | How it showed | Remedy |
| --- | --- | --- |
| An informer's relist (`resourceVersion=N`, no limit) counted as an exact list | After any restart of a cache or of kube-apiserver, every such relist was passed on | Only `Exact`, or a revision with a limit, is exact |
| A watch resumed across a change to its CRD | The informer kept the old defaults for good. kube-apiserver says 410 there, so its informers list again | 410 from before the change. A cache that starts later goes by the CRD's last write, if its spec has ever changed |
| A watch met an object that the cache cannot write as JSON | An ERROR event with 500, and again after each resume. A newer release's field does it, and so does a lease renewed in the year 10000 | The watch ends cleanly before that revision, and its resume is passed on |
| Such an object made a read fall back to the client's second encoding | Protobuf, where kube-apiserver gives JSON | No fallback in front of kube-apiserver |
| A deleted CRD's watches ended where they stood | A slow reader got 22 of 150 deletions, and nobody can resume a kind that is gone | A withdrawn watch first sends all that there is |
| Its history was dropped as soon as kube-apiserver no longer had the CRD | With etcd's answers delayed, the last deletion was lost | The history passes the barrier first |
| kube-apiserver was too busy to show one service for 10 s | 410 for every watcher of services, and then their relists | Only a refusal breaks a history after 10 s. A 429 or a timeout gets 5 min |
| 16,000 headers of 50 bytes, or a stray `%` in the path | 429 where kube-apiserver says 200 or 400. The first also closed the connection that up to 89 other requests shared | Such a request gets an HTTP/1.1 connection of its own |
| A cluster-wide custom kind called `namespaces` | A get gave 200, and kube-apiserver's 404 | Passed on |
| A version in a resume's past that kube-apiserver cannot show (unit test) | 429 until the window aged | 410 after 10 s |
| A kind's history was abandoned while a resume reached back (unit test) | Its empty window could pass for a quiet one, and leave the watch open on it | The resume gets 429 |
| A quiet resume skipped one revision's check (unit test) | A second kube-apiserver with a longer memory could have hidden an event | That revision counts as an event |

The first needed no rare object. The tests missed it because they named revisions only in watches and exact lists, and client-go now streams its lists.
Clients before 1.35 do not.

A wrong guess: the first remedy for a deleted CRD waited only for kinds that had vanished, and its test failed again under load. Discovery can
name a kind for a moment after its CRD is gone, which gives it another plan instead. The wait now comes before every change of plan.

The race with an abandoned history turned up in the fourth pass, over these changes and their callers. A fifth, over every other use of a view
that was taken after a wait, found nothing.

## Choices

**An object that does not convert.** The collection already notes that one has failed, so all its JSON watchers could have been passed on from then on. That lets
one tenant's object move a fleet. Now only a watcher that would be sent the object moves, and only until its watch ends.

**A busy kube-apiserver.** The history could have started over as before, and ended its watchers cleanly. But they would resume into the same
missing version, and the new list would add to the load. Waiting costs nothing: gets are passed on after 1 s, lists get 429, and watchers hear late, as they would from that server.

## Suspected, and found sound

- **Who gets in.** The node rules allow a subset of `node_authorizer.go`. Each lane has its own TLS settings, so no session with a certificate is resumed without one.
  A token is never sent beside a certificate. Nobody was found whom the cache lets read what kube-apiserver would refuse.
- **An exact list of one name.** `WaitUntilFreshAndGet` ignores `Exact`, but the delegator sends every such list to etcd.
- **A restore under a running kube-apiserver.** Its lists bear a revision that etcd has not reached, so each kind is passed on. Later, keys and revisions are compared.
- **Hooks on read.** Services and claims are still the only kinds with one.

## Left as it is

- A watch of Events that is passed on could end among the expiries of one revision. [It now finishes them first](bugs/passed_on_watch_ends_inside_revision.md).
- Reviews take their turns in order of arrival, so one caller's flood delays the others' reads, where flow control would keep them apart.
- A value that is put into etcd under another key than its name does move its kind. kube-apiserver's own gets and lists disagree about it.
- An informer that resumes across a restart of kube-apiserver with other defaults kept the old form of an object until that was written. [It now lists again](new-defaults.md).
