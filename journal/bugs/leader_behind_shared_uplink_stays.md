# Leader behind shared uplink stays

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Every write takes 0.8 s, and after 30 s nobody is sick and the leader is the same, although the other three are a quick majority. It takes an ordinary fault, with five members (the leader and one follower share a congested uplink).

**Cause,** with the lines of e512f444. crates/consensus/src/engine/health/diagnosis.rs:28 judges a member by its quickest link.

**Fix.** A member is judged by the link that completes its majority. With three members that is still its quickest.

**Test.** `two_of_five_behind_one_slow_uplink_are_sick` and `bugs/scripts/leader_behind_shared_uplink_stays.py`.

**Cost.** None.
