# A former client of etcd could take new secrets from a cache for 65 s

Status: fixed.

**Found by** a model that read [the earlier fix](offer_outlives_etcd_access.md).

**How it showed.** A client writes an offer, and then loses its access to etcd in a way that cuts no cache off. For 65 s a cache gave it the newest state, with secrets that were written after that.

**Cause.** An offer proves that its writer could read etcd at one revision. The giver took it for a right that lasts.

**Fix.** A scan sends the state as of the caller's offer, and a call for changes must end by then. So the caller gets only what etcd held when it could read all that. A lawful taker loses nothing, since its own feed brings the rest. An offer now counts for 10 s, which also bounds how far a state is wound back.

**Cost.** A cache that joins running ones usually writes its offer once more, and again for each 10 s of its copy.

**What is left.** A cache that is itself copying etcd passes its pages on as they come, to a caller whose offer was at most 10 s old when it called. That call ends with the copy. etcd too lets an open connection go on after its certificate was revoked.

**Rejected, by reasoning.** A new write for each call would leave no window at all. But a scan makes one call for each few megabytes, and each would wait for a write and two reads at an etcd whose link is full. Winding each page back would mean compressing it once for each taker.

**Test.** `a_caller_takes_nothing_that_was_written_after_its_own_last_write_to_etcd`.
