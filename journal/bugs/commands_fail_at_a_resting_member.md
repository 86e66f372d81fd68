# Commands fail at a resting member

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** `tidemark put`, given all three members of a working store, fails a third of the time with "there is no connection available". Given that member alone, `put`, `delete` and `collections apply` all failed. It takes an ordinary fault (a follower was slow for 2 s, and rests for 10 to 160 s).

**Cause,** with the lines of e512f444. crates/tidemark/src/endpoints.rs:122 (`connect`) picks one endpoint without regard to sickness, and no command looks at `was_not_taken` or `is_referral` (crates/tidemark/src/client.rs:149).

**The same mistake elsewhere.** By reading, every command that writes through `connect`.

**Fix.** A sick member no longer refuses writes. It told a retry by its hash, which failed for every client that does not repeat the same bytes. Sick leaders are still replaced, and caches still leave a sick member.

**Test.** `a_sick_follower_takes_each_write` and `bugs/scripts/commands_fail_at_a_resting_member.py`.

**Cost.** A client that writes straight to a sick follower waits for it, as in etcd. [With half its link](../sick-members.md), that was a p99 of 2 s in place of 165 ms.
