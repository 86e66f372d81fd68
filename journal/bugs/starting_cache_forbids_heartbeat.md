# Starting cache forbids heartbeat

Status: open.

**Found by** a model tester of real clients.

**How it showed.** That cache gives a node 403, "the collection has no owner-writes", for the lease that the record lets it write. client-go retries a 429 by itself, but not a 403, which the platform guide says means "not yours, or deleted". It takes an ordinary fault (the same).

**Cause,** with the lines of e512f444. The same line, definitions.rs:67.

**The same mistake elsewhere.** A node's list of a collection that the record makes `shared` gets 403, and a declared field selector gets 400 (both seen by hand). `can-i` rightly gets 429.

**Fix.** None has been tried.

**Test.** `bugs/scripts/starting_cache_forbids_heartbeat.py`, which is expected to fail.
