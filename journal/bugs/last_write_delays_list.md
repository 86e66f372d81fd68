# With only the API, a list that follows an idle etcd's last write waits 5 s and is forwarded

Status: open.

**Found by** the tests of compatibility. `TestGatewayAppliesAShardSelectorWhereKubeAPIServerDoes` failed unless kube-apiserver happened to renew its lease in time.

**How it showed.** On 1.37, a client wrote a config map and listed them. The list was forwarded after 5.1 s. The answer is right. It does not show on 1.34, nor if anything else is written meanwhile, as in any cluster with a leader election.

**Cause.** Only a later revision proves that the last one is whole. Failing that, `Barrier::believe_bookmark` waits for a bookmark that follows the same changes. By our reading, 1.37 sends none at the revision of a change that it has replayed.

**Fix.** None has been tried. `Prover::pass` could call for a list, as `list_if_stuck_in` does, since a forwarded one rests on no more. The test of shards now ends its set-up with a write of another kind. Its assertions are unchanged.

**Test.** `bugs/scripts/last_write_delays_list.py`, which is expected to fail.
