# Behind an HTTP/2 proxy, a cache passes on a stray etcd's refusal

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** HAProxy in `mode http` held puts with a lease while an etcd member died, and delivered them once it ran again on an empty disk. 21 of 40 got the stray's "requested lease not found", while the cluster's lease had 598 s left. A client then takes its session for dead.

**Cause.** By reading: [the check that the trusted process still runs](proxy_delivers_write_to_stray_etcd.md), in `crates/etcd/src/pass_on.rs`, covers only successful answers. A refusal goes to the client unchecked. The fault is older than that check.

**Tried and failed.** Nothing was tried: it was found too shortly before the release.
