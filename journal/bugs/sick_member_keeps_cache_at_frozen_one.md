# Sick member keeps cache at frozen one

Status: fixed.

**Found by** a model tester of a record of clients under faults.

**How it showed.** The cache keeps sending all writes and lease renewals to the frozen member, although the store has a leader and takes writes, and the cache's reads and `/readyz` work. Leases of 3 s that were renewed twice a second end. By reading, it lasts until the next survey fails, up to 23 s. It takes two ordinary faults, one after the other (a member was slow within the last 10 to 160 s; another is then paused, or cut off from the cache).

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/members/probing.rs:300-302 (`believe`). The hedged probe is answered by the sick member, so it prefers `well_instead_of(sick)`, and that takes the present preferred member first (mod.rs:189-201): the frozen one. Its probe was dropped, not failed, so `is_failing` stays false. The healthy third member is never asked, since the sick one answers within 50 ms. Every resend of a renewal (crates/etcd/src/lease.rs:174) then goes the same way.

**The same mistake elsewhere.** Resends of a renewal also share one connection, by reading; a lost connection seems to have ended leases at a chained cache in a record (see Leads).

**Fix.** A member becomes the preferred one only by answering a probe. While the preferred one is sick, probes ask the others first. So writes and the feed never go to a member on a guess. Renewals also have [a path of their own](../renewals.md).

**Test.** `etcd_api::renewals::a_cache_leaves_a_frozen_member_although_the_next_one_is_sick`. The script is `bugs/scripts/sick_member_keeps_cache_at_frozen_one.py`.

**Cost.** A cache leaves a sick member one probe later.
