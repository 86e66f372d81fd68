# With only the API, a list that follows an idle etcd's last write waits 5 s and is forwarded

Status: fixed.

**Found by** the tests of compatibility. `TestGatewayAppliesAShardSelectorWhereKubeAPIServerDoes` failed unless kube-apiserver happened to renew its lease in time.

**How it showed.** On 1.37, a client wrote a config map and listed them. The list was forwarded after 5.1 s. The answer is right. It does not show on 1.34, nor if anything else is written meanwhile, as in any cluster with a leader election.

**Cause.** Only a later revision proves that the last one is whole. Failing that, `Barrier::believe_bookmark` waits for a bookmark that follows the same changes. By our reading, 1.37 sends none at the revision of a change that it has replayed.

**Fix.** A read that has waited 2.5 s in a store that stands still has the kind listed, as a read with `resourceVersion=0` already did (`Barrier::note_wait`).
A forwarded list would rest on no more. No list is made while another watch shows that the cache lacks a change. The test of shards still ends its set-up with
a write of another kind, which spares it the wait.

**Cost.** Such a read takes about 3.7 s, and kube-apiserver serves the cache one list of the whole kind, and another once etcd has moved. If that list is slow,
the read is forwarded as before, and later consistent reads of the kind wait for the list too.

**Test.** `a_store_that_stands_still_is_listed_if_no_bookmark_comes` and `bugs/scripts/last_write_delays_list.py`.
