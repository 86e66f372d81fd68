# Kinds from peers

**Result.** In front of kube-apiserver, a starting cache takes each kind's objects and past from another cache, with the replaced versions, in compressed blocks. Beside a running cache it neither lists nor replays.
Among caches that start together, one reads for all. The decision stands, and supersedes the sharing in [one replay](one-replay.md).

## The problem

[At full size](where-the-time-goes.md) the pods' past set the time, and not the copy of etcd. It came in five steps, one after the other:

| Step | 20,000 nodes, s | 300 nodes on 8 busy cores, s |
| --- | --- | --- |
| One cache replays it from kube-apiserver | 8 | 2.1 |
| That cache reads the replaced versions from etcd | 4 | 1.4 |
| The others watch it there, as clients | 1.5 | 0.7 |
| Each of them reads the replaced versions again | 2 | 1.1 |
| A second round, for the clients whose last bookmark was older than the replay | 1.2 | 0.5 |

In two storms of four the oldest third of the replay was lost, and every informer of pods relisted. And each cache listed each kind that has no [note](comparisons-in-the-store.md): six lists of 400,000 pods took 13 to 60 s.

## What is handed over

A cache gives from the kind's own history, which holds only what it would serve to a client. So one call covers a running cache, a replay, a gap from etcd, and versions that were fetched one by one.

| Part | Sent | The taker checks |
| --- | --- | --- |
| The past | Each event's version. The version that it replaced goes along only if a selector could tell the two apart | Order, range and prefix. If it has its copy, that each version written in the range is there |
| The objects | Only those that are shown otherwise than they are stored, and a digest of all keys and revisions | The digest against its own copy at that revision, and then all that it checks of a list |

| Option | Verdict |
| --- | --- |
| Each cache replays a share | kube-apiserver gives one cache three watches at once already, and is the limit. More readers add only a slow one |
| Pass the replay on before it is linked | Each taker would read etcd and fetch again. Those were the slow steps |
| A ranking of the peers, in place of a key in etcd | It needs an answer from every peer, and may pick the slow one. The first to claim is usually the quickest |
| The channel of [the stored bytes](read-once.md) | Its token shows a right to etcd, which does not cover decrypted secrets |
| A claim for every kind | Two round trips to etcd cost more than a list or a replay of under 256 objects. Those are still read by each cache that starts with the others |

## Why it is right

- **No lost history.** Both sides follow [the rule for transfers](read-once.md). A cache that has seen its store replaced takes nothing.
- **The same form.** Both name kube-apiserver's release and gates, our release, and the kind's prefix and version. A kind with a conversion webhook, services that depend on a flag, and hidden gates have no such name.
- **The same definition.** A history passes no change of its CRD. The giver's has reached a probe made after the request, and the taker's must reach the same revisions to use the data.
- **Rights.** The request goes through the gateway's own check, as a list and as a watch of all namespaces.
- **A peer's refusal ends nothing.** Only kube-apiserver and etcd can show that a past is gone.
- **A list after a move to another kube-apiserver is never taken from a peer,** since it is there to compare forms.

A wrong form in one cache can now reach the next one that starts. A restart of all caches cures that, and so does `--peers never`. Nothing samples the forms, because [sampling proves nothing](shown-versions.md).

## A slow or dead reader

The reader holds a request while it works, so its silence says nothing. A killed one resets the connection. A frozen one misses HTTP/2's pings for 1.5 s. One that calls itself sick releases those who wait.
Each time, one taker takes the key over and the rest wait for that. We set no deadline by the expected speed: a slow replay usually means saturated kube-apiservers, and a second one would slow them further.

## Getting the past sooner

| Change | What it removes |
| --- | --- |
| Replaced versions are read from etcd during the replay, 3,072 keys at a time | The second step, but for its last batch |
| The note records the oldest bookmark that a client may hold, and the first replay reaches back to it | The second round |
| The note vouches for replaced versions too | A fetch for each write that changed a label or a field |
| Watches within 15,000 revisions of a full watch cache's end go to all kube-apiservers, and the first with 512 events wins. Others go to a second server after 1.5 s | The lost third. Its four watches had each waited 1 s for one busy server, and then 4 s for another |
| The pacing of watches is gone | No run had shown its gain, and it could only delay the oldest watch |
| If over a fiftieth of a kind would be fetched, and over 1,000 versions, the kind is listed first | All fetches but those of versions that were overwritten since |
| A sick cache sends away reads that it has held for 1 s | Up to 25 s for the nodes that had reached it |
