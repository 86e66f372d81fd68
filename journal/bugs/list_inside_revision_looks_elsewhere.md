# A list that falls inside a transaction makes a cache say that the kind lies in another etcd

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** A program wrote 100 config maps to etcd in each transaction, and the cache in front of kube-apiserver 1.37 was restarted. Within 11 restarts, in 4 runs of 4, it logged
"kube-apiserver keeps it in another etcd, or under another --prefix", which [the manual](../../docs/kubernetes.md#what-comes-from-memory) explains only by wrong flags. It forwarded that kind until its next look,
and answered the second page of a list with 410, though [a token works on any cache](../../docs/http-api.md#pages). The pause begins at 1 s and doubles if it happens again.
It also showed in three runs under a load whose transactions had two to six keys. One run on 1.34 did not show it. 0.6.0 has it too.

**Cause,** by reading. kube-apiserver takes in a revision's events one at a time, so a list from its watch cache can bear a revision of which it has only a part. `Matcher::install`
(`crates/cache/src/gateway/shown/matcher.rs:479`) takes any difference from the store for `Ending::Elsewhere`, without a second list. `Routes::prefix_for_page` then refuses the cache's own tokens.
A cache with only the Kubernetes API allows for such revisions, in `reflector/mark.rs`.

**Fix.** If the list's revision changed several objects, the cache adds those that the list lacks, as it already added all later changes. They come from the kind's history, so kube-apiserver has shown them, and the comparison with the store is as strict as before.
That leaves a list at the very revision at which the history began, whose events are not known. Such a verdict writes nothing to the store, so it never makes a resource wait for the operator.

**Test.** `a_list_that_has_only_a_part_of_its_revision_is_completed` in `crates/cache`, and `bugs/scripts/list_inside_revision_looks_elsewhere.py`, which tries a race up to 40 times.
