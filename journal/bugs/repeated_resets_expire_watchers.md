# With only the API, resets about once a second give a busy kind's watchers 410

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A kind with few objects changed 20 times a second, and a balancer reset the cache's connections every 1.25 s. Its watchers fell 11 s behind, and got 410 after 19 s, with "its watch keeps moving faster than it can be listed" in the log.
It showed in 3 of 3 runs, on 1.34 and 1.37. [The manual](../../docs/managed-kubernetes.md#when-informers-list-again) does not list that case. With resets every 1.6 s for 40 s there was no 410, but the same delay, and 8 lists were forwarded after 5 s.
Every 3 or 4 s did no harm. 0.6.0 does not have it. Nor does the build before [the fix for a watch that opens inside a revision](watch_inside_revision_loses_its_rest.md), whose watchers were at most 1.2 s late.

**Cause.** That fix's recorded cost. A move during which the kind changed takes two seams, and `LIST_GAP` (`crates/gateway/src/kinds/reflector/lister.rs`) lets one close each second, however small the list is. So moves that are less than
two gaps and two lists apart pile up, until 12 seams end the run.

**Fix.** A move takes one seam again, since [a second watch](moved_watch_skips_rewritten_version.md) has taken the second list's place. Resets that come faster than a list and its gap of 1 s still pile up.

**Test.** `bugs/scripts/repeated_resets_expire_watchers.py`.
