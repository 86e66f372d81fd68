# Behind a balancer over several etcd members, a cache confirmed a stray's writes

Status: fixed.

**Found by** the model that fixed [the same for a proxy that deals calls out](proxy_over_several_etcds_confirms_stray.md).

**How it showed.** One HAProxy address in `mode tcp` led to three etcd members, and one came back with `--force-new-cluster`. The cache confirmed 1,340 transactions, and the cluster lacked 441. With an empty disk it lacked 500 of 1,385. A proxy in `mode http` that went back to its first member lost 4.

**Cause.** Before it used a new connection for clients' calls, the cache checked only that its connection for probes still lived. A balancer can lead the two to different members, and etcd takes any call.

**Fix.** Each answer of etcd's names its member. Unless that member holds one of the cache's trusted watches, the cache asks for the members on the same connection before it passes the answer on. The same member must answer, under the cluster's id, and list at least half of the known voters.
Otherwise the client gets `Unavailable`. If the shared connection leads to a stray too, the cache dials anew. Refusals, passed-on watches and Observe calls are always checked in this way, and the gateway's record of defaults like any answer.

**Test.** `strays::what_a_balancer_leads_to_a_stray_etcd_is_not_confirmed` failed without the fix. The scripts are `bugs/scripts/balancer_leads_writes_to_stray_etcd.py` and `observe_waits_at_stray_etcd.py`. In the second, 2 of 6 observers heard nothing from an empty stray, and got no error.

**Cost.** One more round trip to etcd for each refusal, passed-on watch and Observe call. Behind a balancer, the same for each call that another member answers than the one for probes. Calls fail for as long as the balancer leads them to the stray.

**Tried and failed.** Nothing.
