# Behind a proxy over several etcd members, a cache confirms a stray's writes

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** One HAProxy address in `mode http` led to three etcd members. One came back on an empty disk as a cluster of its own. The cache confirmed that member's puts, and 728 of 3,118 were lost in about 8 s. Each of those answers bore another cluster id. It showed in 4 of 5 runs. With `--force-new-cluster`, which keeps the id, one of two runs lost 8 of 3,036.

**Cause.** By reading: [the fix for a proxy before one member](proxy_delivers_write_to_stray_etcd.md) asked only whether the cache's watch on etcd has ended. That watch lives on a healthy member, while the proxy deals each call out anew. Nothing compared the answer's cluster id with the cache's. The fault is older than that fix.

**Fix.** The cache refuses such a proxy, and says why. etcd takes any call, so a probe, a page of the copy or a write could each reach the stray. On each new connection for probes the cache makes eight small reads, and all must be answered by the member that holds its watch.
If a later probe is answered by another member, as when a proxy fails over, the connection counts as broken, and the next one is checked anew.

**Test.** `strays::a_proxy_that_deals_calls_out_to_several_etcd_members_is_refused` failed without the fix. The script, `bugs/scripts/proxy_over_several_etcds_confirms_stray.py`, had to change: it now accepts that refusal in front of etcd, and no other failure to start.

**Cost.** That set-up worked while all members were healthy, so the changelog lists the break. A connection for probes takes one more round trip. When a proxy goes back to a member that has returned, the cache compares its state.

**Tried and failed.** Failing each answer whose cluster id is not that of the trusted etcd. The script still lost 26 to 77 puts in each of four runs, so the check was not kept. The log of one run shows why: probes reach the stray too, and the cache changes history again and again. Comparing ids also cannot catch `--force-new-cluster`, with which three runs lost 130 to 948 of up to 4,008 puts.
