# Overrule drops write that member served

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The overruled member lacks puts that it had itself confirmed and served (8 of 4,196; 2 of 4,311). It takes an operator's documented step, after a crash under load. No power cut.

**Cause.** A follower that the majority did not need applied committed entries, and put off writing them for up to 60 ms.

**Fix.** The state machine gets an entry only once this member has synced it. [The rule](../showing-what-is-written.md) has the argument. The late sync is deleted.

**Test.** `own_disk::an_overrule_keeps_all_that_a_member_with_a_slow_disk_has_confirmed_or_shown` failed without the fix. The script is `bugs/scripts/overrule_drops_write_that_member_served.py`.

**Cost.** Such a follower syncs as often as the others, and its clients wait for that.

**Tried and failed.** Nothing.
