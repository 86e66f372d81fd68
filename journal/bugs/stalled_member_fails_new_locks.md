# A member whose disk has stalled fails new Lock calls, where it sends puts to the others

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** [The manual](../../docs/storage.md#when-the-disk-fails) says that such a member sends its clients to the others. Go clients with all three addresses took locks through the Lock service
while one disk after another was frozen. In two minutes 656 calls failed with "its disk has stalled", against 128 of far more puts. 0.6.0 does not have it.

**Cause.** `Call::ask_until_interrupted` (`crates/etcd/src/call.rs`) polls `interruption` first, which is ready at once at a stalled member. So a new Lock or Campaign never reaches `Call::authority`,
which would refuse it in the words after which etcd's client tries its next endpoint.

**Fix.** A new Lock or Campaign is refused as a put is, before it can be interrupted. A call that was already waiting still fails, since it may have joined the line.

**Test.** `a_stalled_member_refers_a_new_lock_call_to_the_others`, and `bugs/scripts/stalled_member_fails_new_locks.py`.

**Cost.** None.
