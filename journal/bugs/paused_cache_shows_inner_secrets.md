# A paused cache sends a plain reader the secrets of a new prefix inside its own

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A reader watched `/registry/blue/` at a cache of `/registry/` in front of etcd. While the cache was paused for 5 s, that prefix was recorded, and got a secret 3 s later. The reader was sent its value, in 3 of 3 runs.
[The manual](../../docs/collections.md#a-second-prefix) says that recording a prefix guards its secrets a second later.

**Cause.** Answers from the cache's own copy go by the last reading of the rules, however old (`crates/etcd/src/rights/known.rs:255`). [The earlier fix](paused_cache_shows_new_secrets.md) leaves them out so that they outlast an outage, but this event came after the pause.

**The same mistake elsewhere.** A member that applied a listing and a secret together sent the secret to an open watch, since it looked for prefixes only once a second. By reading, so did slices, the Refill calls,
a large read that had waited for its turn, and an election's Leader and Observe.

**Fix.** For a caller without the permission for secrets, a server checks after it has read its copy, and before it answers. A member looks at its own listings.
A prefix's record lies under that prefix, so it reaches a cache before any later secret. A cache whose reading is over a second old searches its events since then for the record of an unknown prefix.
Only if it finds one, or no longer has those events, does the call wait for a new reading. So answers still outlast an outage.

**Test.** `a_cache_with_old_rules_shows_no_secret_of_a_new_prefix_inside_its_own`, `a_member_that_applies_a_new_prefix_and_its_secret_together_does_not_show_it`, and `bugs/scripts/paused_cache_shows_inner_secrets.py`.
`a_cache_with_old_rules_serves_its_copy_while_that_has_no_new_prefix` holds the other side. Only gets and watches have tests.

**Cost.** A cache that loses the store within a second of such a record fails these callers until the store is back. A cache with TLS may be ready 0.1 s later, since it waits for a reading that its window reaches back to.

**Rejected, by reasoning.** Demanding a reading at the answer's revision would fail these callers in every outage that follows a write.
