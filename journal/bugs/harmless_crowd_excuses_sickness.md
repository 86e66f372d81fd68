# A harmless crowd excused a later sickness

Status: fixed.

**Found by** seed 12016 of the simulation. No release had it.

**How it showed.** An edge on a lossy link still had all its clients after 10 s.

**Cause.** Delays count for a quarter during a storm, and a storm goes on while the cache is late. Its clients had arrived 2.8 s before the fault, with no delay at all, and the fault then kept that storm alive.

**Fix.** A crowd that has not made the cache late within a second is no storm.

**Test.** That seed of `a_sick_cache_gives_its_watchers_away_and_gets_them_back`, which always runs.

**Cost.** None known.

**Tried and failed.** Letting a lossy link's good moments count for less. The seed failed as before.
