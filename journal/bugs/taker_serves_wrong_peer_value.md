# A cache serves a peer's wrong value until it has checked its copy

Status: open.

**Found by** the model that built [copies from peers](../read-once.md), which accepted it. A model tester wrote the script.

**How it shows.** A relay changes one value on its way from etcd to a cache. A second cache copies that one, and gives the wrong value in consistent lists for about a second, until its check finds it. All clients then list again.
It takes corruption that TCP's checksum misses on a link without TLS, a fault of memory, or a bug. The first cache serves the same value all along.

In front of kube-apiserver, a cache also takes a kind's forms and its past from a peer. Nothing compares those afterwards, so a wrong form can outlast rolling restarts. A restart with `--peers never` cures it.

**Why no cache can both spare etcd and rule it out.** Take two runs that differ only in one stored value: etcd holds *a* in the first and *b* in the second, and the peer says *b* in both. Keys, revisions and all that the peer sends are equal, its checksums too, since it makes them from its own copy.
To serve *b* only in the second run, the taker needs an answer from etcd that depends on that value, and so on every value. etcd has three such answers:

| Answer | Why it does not help |
| --- | --- |
| A read | That is the whole copy, which is `--peers never`. Six caches that start together then need 20.3 s where they need 3.6 |
| A transaction that compares values | It sends the same bytes the other way |
| `HashKV` | It covers all keys and all revisions since the last compaction, which no cache holds |

kube-apiserver has no digest of its objects at all, so the same argument holds for forms.

**Weighed, and not built.**

| Idea | Why not |
| --- | --- |
| Check what a running peer has held before serving it | It costs etcd no more bytes than the later check, and would pass the script. But a joining cache is then ready after 3.7 s, not 0.6, and in a storm the late caches would read their rest from etcd. Pages from a starting peer stay unchecked, though the script's relay falsifies just those |
| Compare two peers | Either may have its copy from the other |
| A giver reads etcd twice | The same fault can strike both reads, and its memory can fail afterwards |
| List each kind again after the storm | It would end a wrong form, and not prevent it. Each start would cost kube-apiserver the lists that peers are there to spare it. This is the next thing to try, for one cache at a time |

**Test.** `bugs/scripts/taker_serves_wrong_peer_value.py`, which is expected to fail.
