# An informer keeps a canary's defaults if no cache could record that build

Status: open.

It is a fault of kube-apiserver, two of whose builds show one revision in two forms. A cache mends that [where it can](unnamed_build_answers_forwarded_list.md), and otherwise passes it on. Restart the informer.

**Found by** the author of that fix, which leaves it.

**How it showed.** etcd was full, and a cache forwarded a list to a canary. The cache was killed before etcd took writes again, and the canary was taken back. The informer resumed at another cache with no 410.
A cache that survives records the build later, and the informer then lists again.

By reading, the same holds in three more cases.

- The cache does not hear from etcd within 0.1 s, and is killed before it does. It must also have missed the build's removal, or have had no name or record to compare.
- Two builds behind one address have the same release and advertise the same address, and the caller has a token. Or the caller is anonymous. Naming each kube-apiserver in `--apiservers` ends that.
- The informer has listed at the canary itself.

**Why the cache does not refuse.** It could refuse every forwarded list while etcd takes no write or does not answer. But an operator lists objects to mend a full etcd, and kubelets restart without a quorum.
kube-apiserver serves both, and two tests of the suite hold a cache to that. Refusing would make every such outage worse, and leave the last case open.

**Test.** `bugs/scripts/full_etcd_leaves_build_unrecorded.py`, which is expected to fail. With `NO_CACHE=1` the informer moves between the two kube-apiservers, with the same result.
