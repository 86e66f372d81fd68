# Serving only what kube-apiserver has shown

**Problem.** A cache served objects as etcd stores them, once a [comparison](equal-kinds.md) had found their kind equal, and
then compared one new object of each kind every two seconds. Ordinary writes broke that: a service patched to ExternalName, a
pod with its own limits under a LimitRange, a node with an empty `allocatable`, a scaled custom object. Under 50 writes a second,
two caches were still wrong after two minutes. And once a difference was noticed, that one object moved its kind, and so the
whole fleet, on to kube-apiserver.

| Option | For | Against |
| --- | --- | --- |
| Compare every new object, and serve the stored bytes | Small change | Wrong until the comparison is back. One object still moves a kind |
| Apply kube-apiserver's defaults ourselves | No load on it | They depend on release, feature gates, flags and webhooks, and it cannot decrypt |
| Fill from kube-apiserver alone | No access to etcd | A watch cannot be asked for progress, so a quiet kind takes a second to prove fresh |
| **etcd names each key and revision, and kube-apiserver shows the bytes** | Nothing to detect. The barrier stays one probe | A list of each kind at each start. A consistent read also waits for kube-apiserver's watch |

Only the last was built. Each kind in use has a history of its own, of the same type as the mirror's, so selectors, pages and watches
did not change. Where the shown bytes are what the stored ones would render to, the mirror's record is shared: 49,741 of 50,001 pods
in one run, the rest having been written during the list. Thirty seconds after that start the cache held 448 MB, and the old design 427 MB.

## One way to fill every gap

The watch cannot give versions from before it opened, the versions that those replaced, or services and claims as a get completes them.
An exact list with a selector for one name gives any of these, for one read of etcd. So the matcher only says which versions it
lacks, and the same fetch serves a resume after a restart, a late watch, and the two odd kinds.

We considered judging a replaced version by its stored labels, which would spare most fetches of a resume. That is no proof: defaults
can add labels and selectable fields, and an encrypted value shows neither. [A narrower form of it](restart-in-front-of-kubernetes.md#replaced-versions) was built later.

## When to list again

Defaults belong to a process. A kind's watch is on one process, so its end is the signal, and nobody has to notice restarts. A
restart of another kube-apiserver costs nothing. That argument holds only if everything comes from that same process. At first single
fetches went to any server, whose old defaults would then have outlived it. Now they are tied to the watch's process, also behind a balancer.

## A cold start

150,000 pods of 5.3 KB, 300 writes a second, Kubernetes 1.34, on 32 cores that other work kept at a load of 25 to 110. The times run from the
cache's start until one node's list is answered, or until a watcher that was away for 2 s has caught up. Each is one run.

| | Relist | Resume | kube-apiserver's CPU until 1 s after a relist | The cache's peak memory |
| --- | --- | --- | --- | --- |
| Stored bytes, with a record of the comparison (3a519f1) | 0.98 to 1.22 s, once 2.42 s | 0.98 to 1.79 s | 0.7 to 1.0 s | 1.3 GB |
| The same at its very first start | 11.6 to 12.8 s | | 16 to 20 s | 1.3 GB |
| Shown, by one list (16753a6) | 6.5 and 6.7 s | 1.9 and 3.0 s | 7.1 and 8.3 s | 1.4 GB |
| **Shown, by overlapping pages** | 1.49, 1.50, 2.13 and 3.52 s | 1.2 to 2.0 s | 4.2 to 4.4 s | 1.7 to 2.2 GB |

The 3.52 s ran right after the 2.42 s. In the three such pairs, pages took 1.5 times as long as stored bytes.

One list is bound by one core of kube-apiserver: 6.0 s over HTTP/2, and 3.8 s over HTTP/1.1 at half the CPU. But a page in protobuf
begins with the token of the next, which arrives after 25 ms for 5,000 pods. So eight pages run at once, each on an HTTP/1.1 connection.
A control plane with few cores gains less, and so does a custom kind, whose JSON has the token last.

A stored record of which versions a process has shown to be equal would spare the list when only caches restart. It was [built later](comparisons-in-the-store.md). It needs
a right to write and constant updates, and helps neither encrypted kinds nor a restart of both. With both killed, kube-apiserver's own start
was most of the time: a relist took 22 s, against 30 s for stored bytes, and a resume 18 s.

## What failed

- We expected to pass on every resume that could not be proven. After a long outage that would have left a fleet's quiet watches on
  kube-apiserver. Now one shared replay asks it whether the kind was quiet, and the rest get 410.
- Pages used to outlast the window by coming from the store. Now their token is put into kube-apiserver's form. The first version
  also translated it for a selector on `metadata.namespace`, and 1.34 then repeated an object: only later releases make tokens relative
  to such a namespace. Those tokens expire instead.
- The scanner's limit of 1,000 levels was the last way for one object to move a kind. Deeper values are now skipped without recursion.

## What kube-apiserver is asked

| Request | When |
| --- | --- |
| One list of the kind | At its first read. Again when its CRD changes, or when the kube-apiserver that showed it stops, restarts, leaves its balancer, or is unready for 3 s while another is ready |
| `/version` and `/metrics`, for its feature gates | Once for each run of a kube-apiserver, for all kinds together |
| A new connection | Every 2 s to each address, for all kinds together. It shows which process answers there, and which authorities that trusts |
| Its settings for certificates and front proxies, and one request that it must refuse | Every 10 s, for all kinds together |
| The OpenAPI document of its group | Before each list of a custom kind whose CRD has ever changed |
| One watch of the kind | Always. It stays with the process that gave the list, behind a balancer too |
| Up to eight short watches from the past, for each kind | When watchers resume from before the cache began to follow it |
| One silent watch of namespaces | While any watch from memory has no `timeoutSeconds`, for all kinds together. It shows when kube-apiserver would end those |
| An exact list of one object, about 32 at a time for each kind | For a version that the watch has skipped or has been silent about for a second, or that a resuming watcher needs and no watch shows any more. Also for each write to a service or a claim, which kube-apiserver does not complete in live events |

Two rules spare kube-apiserver when a fleet resumes:

- The first list of a built-in kind of over 10,000 objects is put off for 10 to 30 s, or until a reader needs the whole list. Until then its gets are passed on, and so
  are the first 100 lists of one name or one node.
- The version that a write replaced is not fetched if the write kept the labels and selectable fields of a pod, node, lease, config map, secret or endpoint slice.

Watchers of services and claims get each object as a get would give it. While kube-apiservers of different releases or
feature gates run side by side, a kind looks as it does at one of them.

One value that kube-apiserver cannot decrypt or decode stops its watch cache for that kind, so it can show the cache nothing more of the kind.
A list of one namespace is then passed on at once, since kube-apiserver can still answer that from etcd.

After a write to its CRD, a custom kind's events and bookmarks wait until the cache has read that CRD from kube-apiserver. The cache then lists the kind only at a kube-apiserver
whose OpenAPI document shows the new schema. If none does within 3 s, the kind is passed on as `checking`, and its informers list again afterwards.

`elsewhere`, `unlistable` and `unrecorded` are tried again after 1 s, and then ever more rarely up to every 2 min. When a kind changes
its way, its watches end cleanly and resume the other way.
A field selector that the kind's kube-apiserver refuses is passed on, and so is a read that the cache cannot convert to
the format that it asks for. If kube-apiserver warns that a kind is deprecated, as it does for
Endpoints, answers from memory carry the same `Warning`.
