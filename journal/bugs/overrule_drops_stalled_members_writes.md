# Overrule drops stalled members writes

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** The overruled member lacks every put that it had itself confirmed and served while its disk stalled (167 of 167), although the store was idle for 2 s before the crash. It takes an operator's step, after a disk has stalled and the members have crashed. No power cut.

**Cause.** A member applied and confirmed whatever was committed, whatever its own disk held.

**Fix.** The state machine gets an entry only once this member has synced it. [The rule](../showing-what-is-written.md) has the argument. A member whose disk stalls sends its clients elsewhere.

**Test.** `own_disk::an_overrule_keeps_all_that_a_member_with_a_slow_disk_has_confirmed_or_shown` failed without the fix. The script is `bugs/scripts/overrule_drops_stalled_members_writes.py`.

**Cost.** A member with a stalled disk no longer serves.

**Tried and failed.** At first it refused renewals too, which ended the leases of clients that knew no other member. And the age of the oldest waiting entry took a disk with syncs of 500 ms for stalled.
