# Cutting over, and installing

**Result.** `tidemark balancer config --percent` sends a share of the nodes to the caches, and `tidemark balancer reload` closes the old workers' connections node by node. In the test, 100 stock informers went to 30%, 100% and 0 with no relist.
The decision stands.

## The problem

An SRE who tried 0.7.0 edited ten lines of the balancer's file by hand. A reload moved no watcher, because a watcher keeps its connection. Replacing the balancer at once made 3,600 informers relist, in each direction.

## Moving connections

Only the last of these was built.

| Option | Verdict |
| --- | --- |
| `hard-stop-after` | It closes all connections at one instant, also those that stay at kube-apiserver |
| A variable at run time, and a backend for each twentieth of the fleet | A restart of HAProxy would forget the share. And the first step starts from the operator's own file, which has none of that |
| Close only the connections that change sides | The command would have to repeat HAProxy's hash, and old workers would stay for good |
| Close all the old workers' connections to one port, at a set pace | The file is the only state, and it works from any earlier file. Nodes that stay reconnect once for each step |

At first the operator reloaded HAProxy, and our command only closed connections. A tester showed that `systemctl reload` returns before the new worker is there, so the command now does both.

client-go lists again if a watch with no event ends in its first second. Watches are renewed every 5 to 10 minutes, so about one informer in 450 meets that at each step, by that arithmetic. A tester saw 3 of 660, twice.

## The `kubernetes` Service

kube-proxy reads ready endpoints of slices. Prometheus reads the older `Endpoints` object, or all endpoints of slices. So the one ready endpoint is the balancer, which knows the caches, and the kube-apiservers stay as endpoints that are not ready.
A controller that lists caches would have been one more thing to run. The test shows what Prometheus discovers through `Endpoints`. It runs no kube-proxy.

## The chart's certificates

| Option | Verdict |
| --- | --- |
| Helm issues the serving certificate | It is renewed only when somebody upgrades |
| cert-manager | A dependency, and the label's policy needs the CA in a config map when it is installed |
| Helm makes the CA, and a second container issues the pod's certificate each day | Chosen. The CA's key is in the pod, though not in the cache's container |

The chart reads the plain manifests, so the two ways to install cannot drift apart.

## Latency

`request_seconds` ends where a response begins. We built no histogram of the time from a write to its event: etcd gives a write no time, and a watcher's delay in a crowd or in its socket is not known where the event is applied.
