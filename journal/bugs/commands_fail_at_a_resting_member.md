# Commands fail at a resting member

Status: open.

**Found by** a model tester of the store.

**How it showed.** `tidemark put`, given all three members of a working store, fails a third of the time with "there is no connection available". Given that member alone, `put`, `delete` and `collections apply` all failed. It takes an ordinary fault (a follower was slow for 2 s, and rests for 10 to 160 s).

**Cause,** with the lines of e512f444. crates/tidemark/src/endpoints.rs:122 (`connect`) picks one endpoint without regard to sickness, and no command looks at `was_not_taken` or `is_referral` (crates/tidemark/src/client.rs:149).

**The same mistake elsewhere.** By reading, every command that writes through `connect`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/commands_fail_at_a_resting_member.py`, which is expected to fail.
