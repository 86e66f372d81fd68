# Gaining trust before the cut-over

**Result.** `tidemark preflight` checks a control plane before anything is installed, and `tidemark verify` compares running caches with kube-apiserver before any client uses them. Both only read. The decision stands.

## The problem

An SRE who tried 0.7.0 would not make it a production cluster's URL. Nothing showed that a cache gives kube-apiserver's answers on that cluster, and the first sign of an unsupported etcd was a cache that refused to start.

## verify

| Choice | Why | The other way |
| --- | --- | --- |
| kube-apiserver's first page names the revision, and each cache gives an exact list there | kube-apiserver is read once for any number of caches, and memory holds a page or two | A consistent list at each cache, and an exact one at kube-apiserver for each, is what clients do, but multiplies the load. So only its revision is checked: no listed object may be newer |
| A response without `Tidemark-Revision` is never compared | A forwarded answer is kube-apiserver's own, and would pass whatever the cache holds | |
| Protobuf by its bytes, JSON by its value | Kubelets read the first. Go escapes `<` where we do not | Converting both to one form would trust our own conversion |
| A difference names a member, and never its value | Secrets are compared too | |
| An event is missing once the other side has passed its revision, or if a cache lacks it for 30 s | A quiet resource has no later event to show the gap | |
| A connection for each request | A run of days outlasts tokens, certificates and servers with no code for that | One connection takes only 100 streams, and there are 124 watches |

It reads both sides with the gateway's own parser of lists and events, which does not tell ADDED from MODIFIED. It does not try selectors or other users' rights.
The test plants a changed value, a missing object and a missing event with a proxy.

## preflight

It takes kube-apiserver's flags from `/flagz`, or else from kubeadm's static pod, and then uses kube-apiserver's own files to ask etcd what a cache would ask.

The first check of the front proxy's certificate only read `/api` with it. A certificate from the cluster's own CA passed that, as an ordinary user. It now asks kube-apiserver who the caller is.

kube-apiserver's metrics do not split its processor time by request, nor tell tables and its own informers from other reads. So the share that caches could take is a bound, in requests, bytes and watches.
