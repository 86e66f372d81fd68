# A front proxy that kube-apiserver no longer believed still read from memory

Status: fixed.

**Found by** a model that compared the refusals of kube-apiserver 1.34 and 1.37 with a cache's, for ten callers, across restarts with twelve sets of other flags and across restores of etcd.

**How it showed.** kube-apiserver came back with another authority or name for front proxies, and answered the old proxy with 401. The cache was not ready, but that proxy still read secrets there as anybody.
After a change of the group header, the old one counted for a moment.

**Cause.** The cache believes a proxy that is like its own proxy certificate, and assumed that kube-apiserver accepts that one. A read that the cache authorizes itself never shows it to kube-apiserver.

**Fix.** Each reading of kube-apiserver's settings shows that certificate on one connection. A front proxy is believed only while that connection is open and the certificate is unchanged. Otherwise its request waits up to 2 s for a new reading, and then gets 429.
An authority that kube-apiserver drops without a restart is noticed at the next reading, within 10 s.

**Test.** `processes::a_front_proxy_is_believed_only_while_kube_apiserver_takes_the_caches_own_for_one` in `crates/gateway` failed without the fix. The script is `bugs/scripts/withdrawn_front_proxy_is_believed.py`.

**Cost.** One more small request to kube-apiserver every 10 s. A front proxy's callers wait for a new reading when that kube-apiserver stops, and get no `/metrics` while none runs.

**Tried and failed.** Only by reading. A review of each such read would be exact, but a fleet behind a proxy would then lose the rules that the cache applies itself.
