# For a minute, a cache went by a kube-apiserver that another had replaced

Status: fixed.

**Found by** the model that found [a withdrawn front proxy to be believed](withdrawn_front_proxy_is_believed.md), when it stopped kube-apiserver with SIGTERM.

**How it showed.** A new process took the address while the old one was shutting down. The new one no longer served a kind, or kept role bindings, pods or service accounts in another etcd. The cache went on serving that kind, and went on allowing reads by the objects in the old etcd.

**Cause.** The old process keeps its watches for a minute. The cache [noticed that it had left](draining_apiserver_stalls_services.md) only when it had to ask it for something.

**Fix.** Once a dial has led to another process, the cache makes sure that it still has a connection on which its source takes requests. If it has none, and 48 dials in a row lead elsewhere, the kind is located anew. All kinds share those dials.
Until then the old process still runs and has refused nothing, so this is as when two kube-apiservers with different flags run side by side.

**Test.** `TestGatewayLeavesAKubeAPIServerWhosePlaceAnotherHasTakenWhileItShutsDown` in `compat/suite` failed without the fix. The script is `bugs/scripts/draining_apiserver_keeps_old_flags.py`.

**Cost.** The list that follows a restart comes up to a minute sooner.

**Tried and failed.** Nothing.
