# `tidemark verify` passed a cache that delivered no event

Status: fixed.

**Found by** a model tester of the operator's tools in 0.8.0.

**How it showed.** A cache lost etcd during the check, and five config maps were written. The command said "No difference in 4 listed objects and 0 events", and exited with 0.

**Cause.** The cache kept ending its watch. Each time all watches were opened again, and the unmatched events came with new times of arrival. Those after the end of the check were ignored.

**Fix.** The highest revision that arrived in time outlasts a reopening, and every event up to it has to be matched. Watches that were opened again also run for at least 2 s, in which kube-apiserver sends what was missed. If a server still ends its watch 30 s after the check's end, the resource is UNVERIFIED, and the message names that server.

**Test.** `a_cache_that_keeps_ending_its_watch_passes_only_once_it_has_given_every_event`, and `bugs/scripts/verify_passes_silent_cache.py`.
