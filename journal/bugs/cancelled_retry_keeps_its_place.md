# A cancelled retry of a Lock call keeps its place while a member's release is old or unknown

Status: fixed.

**Found by** a model tester of the latest fixes. [The fix for Go's mutex](go_mutex_loses_adopted_key.md) brought it, and 0.4.0 does not have it.

**How it showed.** A learner was added and not started. B's Lock call waited at a member that crashed. B called again on its lease, and cancelled while it still waited. After the holder unlocked, B's key was first, and C waited for a lock that nobody held. It also showed beside a member of 0.4.0. The key stays until it is deleted or its lease ends.

**Cause.** A call that did not create its key deletes it only while the key has a valid mark (`conditions_to_leave` in `crates/etcd/src/waiting_line/waiter.rs`). No mark was written until every member was known to write a key that Go takes over.

**Fix.** [Members of 0.4.0 are refused](../one-protocol.md), so a member of unknown release counts as 0.5.0, and marks are always written.

**Test.** `locks::keys_are_marked_for_eviction_while_a_member_is_of_unknown_release`, and `bugs/scripts/cancelled_retry_keeps_its_place.py`.

**Cost.** None.

**Tried and failed.** While 0.4.0 could still run beside it, two changes were rejected on reading the code:

- Let the retry delete an unmarked key. A key that Go's package created looks the same, and so does one that it took over at a member of 0.4.0.
- Write marks while a release is only unknown. That member may turn out to be of 0.4.0, and the case of a known old member would remain.

Beside a member of 0.4.0 no fix is safe. Go's election may have taken the key over there, which is only a read. The log and the state of every newer member are then the same as if it had not.
The retry would have to delete the key in one run, and would make two leaders if it did so in the other.
