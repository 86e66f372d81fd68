# After a finished rotation, a cache took the old authority for the successor

Status: fixed.

[Probes](../doubted-authorities.md) have since replaced this fix. Its case is now tested in `crates/gateway/tests/gateway/authorities.rs`.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** kube-apiserver first published its list while its file had the new authority before the old one. The old one was dropped everywhere. A cache that then restarted gave 429 to every client with a certificate.

**Cause.** [A later namesake is a rival](rewritten_ca_keeps_replaced_authority.md), and only the place in the list said which was later.

**Fix.** The start of a certificate's validity says it, and the place only if that is the same. A kube-apiserver that goes back to an older authority while `--ca` keeps the newer one is [an open bug](ca_keeps_other_key_than_apiserver.md).

**Test.** `processes::of_two_namesakes_the_newer_is_the_successor_in_whichever_order_they_are_published` in `crates/gateway` failed without the fix. The script is `bugs/scripts/finished_rotation_locks_out_all.py`.

**Cost.** A successor that is dated earlier than the authority which it replaces is no longer taken for one. If `--ca` is a copy that keeps the replaced authority, that stays trusted, where the place in the list had shown it up. It is the case `earlier` of [the open bug](ca_keeps_other_key_than_apiserver.md).

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `of_two_namesakes_only_the_one_that_kube_apiserver_has_kept_counts`.
