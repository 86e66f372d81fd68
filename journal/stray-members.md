# Which history a cache believes

**Result.** A cache takes on a history only when most addresses in `--upstream` serve it, or when one member records the cache's
history as its predecessor. [trust](trust.md) has replaced it for a running cache, and for caches beside members.

## The problem

One of three members lost its disk and came back as a cluster of its own. It answered a linearizable probe, as any cluster does, and a cache took
every answer from another history for a restore. Consistent lists then held 0 of 100 pods, on etcd and on our store.

## Options

| Believe another history when | Why not |
| --- | --- |
| No member has answered with the old one for some seconds | The good members need only pause for that long |
| Its revision is higher | Our store starts from the clock, so a stray's is always higher |
| It is not empty | One write to the stray defeats it |
| The member's own cluster has a quorum | A cluster of one always has |
| Never, until the cache is restarted | A restore must heal by itself, and a starting cache has the same question |
| **Most configured members serve it, or it names ours as its predecessor** | Kept. It needs no clock |

## What the plain rule missed

| Case | What decides it |
| --- | --- |
| etcd derives its cluster id from its flags, and `--force-new-cluster` also keeps the revision and the events | Each connection to etcd lists the members. It must have at least half of those of the cluster that the cache follows |
| An overrule leaves one member of three | The probe's answer carries the histories that overrules ended, which the membership already held |
| Members that missed the overrule are a majority, and would lead the cache back | Going back to a predecessor needs every address |
| `--upstream` has two addresses, and one is down | The other wins the tie if its cluster lists both. Among caches, half are enough for a first history, because each has held the vote itself |
| Two caches name each other and the store, and each waits for the other's vote | A cache has no vote beside a member. A greeting tells them apart without a barrier |
| `--upstream` names a cache and a stray, which is then one of one | A cache counts against a member until it agrees. Leaving out one whose probe fails let a pause of the good members elect the stray. A starting cache does not wait for one whose greeting names the same history, or none |
| Clients' writes through a cache go to the member that answered last, which may now be the stray | A vote for another history moves that choice to another member |

A restore does not record a predecessor, because a backup does not hold its history's identity. The documented procedure starts
all members, which is a majority. It also means that trying a backup out on one member's machine replaces nothing.

A starting cache asks all members at once, so the vote costs it the second quickest answer and one member list, and no pause.

## Servers that only imitate etcd

kine reports itself as etcd 3.6 and leaves `version` at 0, which the mirror took for a deletion. Counting versions for it would
hide this one difference and leave the others, so such a server is refused: when it has no cluster id, or at the first key or event whose version is impossible.
The tests use a server of their own that makes these mistakes. They have not been run against kine itself.

## What the simulation found

With a stray among its faults, 7 of 200 seeds lost an acknowledged write although the vote was in place. There were two causes.

| Cause | Fix |
| --- | --- |
| The connection for clients' calls reconnected by itself, and reached the stray before any probe did | After it connects, the probes' trusted connection to that member must still answer. That proves that both reach one process |
| A member with an empty disk passed its clients' writes to any configured peer | A member takes a passed-on write only if the sender names its history |

Of seeds 0 to 299, 42 catch the planted bug `believe-a-stray`, and 10 catch `write-to-a-stray`.
Our first version of the fault let the empty member hear its cluster. It joined again, and giving it back its old disk then exceeded the bad disks that the store tolerates.

## Members that move

A cache reads the member list each second from the member that it believes. While a configured address does not answer, a listed member stands in for it.

| Option | Verdict |
| --- | --- |
| Add learned members to the list of addresses | Every user of that list goes by position, and it would grow without end |
| Replace the configured addresses | A restore onto the original machines would then never be heard |
| **Alternate between an address and a stand-in while neither answers** | Kept. A stand-in has no vote, so a reused address can replace nothing |
