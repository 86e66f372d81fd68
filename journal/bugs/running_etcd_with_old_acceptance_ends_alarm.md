# An old acceptance at an etcd that has kept running ends a later alarm

Status: fixed.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md), before its release.

**How it showed.** A cache's one address was moved to a restore without the bump, and back to the first etcd, which had been accepted long before. The alarm ended, and an update from a lost version got 200. 0.8.0 has it too.

**Cause.** An acceptance in etcd's present run counted as later than any other run, as if no two could overlap.

**Fix.** It does not count if the cache already knew that epoch while it followed another.

**Cost.** An acceptance there counts only once the cache is back. A cache that has never heard of that epoch is still misled.

**Test.** `an_acceptance_at_an_etcd_that_has_kept_running_beside_its_restore_ends_no_later_alarm`, and `bugs/scripts/running_etcd_with_old_acceptance_ends_alarm.py`.
