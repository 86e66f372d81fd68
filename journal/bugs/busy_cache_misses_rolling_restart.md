# A busy cache still compared its state after a rolling restart

Status: fixed.

**Found by** one run of the script of [the earlier bug](rolling_restart_stops_reads.md), at a load average of 150. No release has it.

**How it showed.** A cache that was paused while three members restarted in turn compared its whole state. With 5 MB on links of 0.5 MB/s, it served no consistent read for up to 41 s.

**Cause.** A cache trusted a new process only if it had itself reached that process while an old one still answered. That was a race, which a quicker check could only narrow.

**Fix.** The members keep the proof. They share an id for the run of their cluster, which a member takes from [half of the voters](lagging_member_hands_on_run.md) once it has caught up. After most voters were down, they make a new one. A cache trusts a process that names the id of one that it has trusted. [The argument](../trust.md#is-this-still-my-history).

**Test.** `continuity::a_cache_that_sleeps_through_a_rolling_restart_compares_nothing` failed without the fix. `members_that_go_back_to_older_disks_in_turn_do_not_pass_for_a_rolling_restart` guards the other side, and fails if a member takes the id before it has caught up. The script is `bugs/scripts/busy_cache_misses_rolling_restart.py`.

**Cost.** One more field in members' reports and in the answers to probes, and nothing on disk. etcd, caches and members before 0.5.0 name no such id. A cache that has lost all its connections to those compares, as the manual says.

**Tried and failed.** Nothing.
