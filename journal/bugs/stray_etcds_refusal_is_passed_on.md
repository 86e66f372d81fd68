# Behind an HTTP/2 proxy, a cache passes on a stray etcd's refusal

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** HAProxy in `mode http` held puts with a lease while an etcd member died, and delivered them once it ran again on an empty disk. 21 of 40 got the stray's "requested lease not found", while the cluster's lease had 598 s left. A client then takes its session for dead.

**Cause.** [The check that the trusted process still runs](proxy_delivers_write_to_stray_etcd.md), in `crates/etcd/src/pass_on.rs`, covered only successful answers. A refusal went to the client unchecked. The fault is older than that check.

**Fix.** That check covers refusals too, and the client gets `Unavailable`. A call that certainly had no effect is still sent again.

**Test.** `late_answers::the_refusal_of_a_stray_is_not_passed_on` failed without the fix. The script is `bugs/scripts/stray_etcds_refusal_is_passed_on.py`.

**Cost.** A true refusal that etcd gives in its last moment may become `Unavailable` too.

**Tried and failed.** Nothing.
