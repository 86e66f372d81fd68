# A cache that cannot start a resource refuses its lists, and stays ready

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** A relay never answered the cache's request for kube-apiserver's `/metrics`. Every list got 429 for 70 to 80 s, nothing was forwarded, and `/readyz` passed beside two healthy caches. No real kube-apiserver was seen to do this.

**Cause.** The request for the feature gates has no deadline (`crates/gateway/src/kinds/supplier.rs`), and a resource that has not started does not count as lagging (`crates/cache/src/gateway/shown/follower.rs`).

**Fix.** Not tried yet. Give that request a deadline, and measure the lag from the first read.

**Test.** `bugs/scripts/unstarted_kind_passes_readyz.py`, which is expected to fail.
