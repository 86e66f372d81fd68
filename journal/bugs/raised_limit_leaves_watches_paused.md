# A raised limit left watches paused

Status: fixed.

**Found by** a model tester of connections and limits.

**How it showed.** 40 watches shared 50 KB a second and waited for an event of 100 KB. A second `tidemark limit` raised the rate to 100 MB. After 10 s only 7 had the event (2 of 2 runs), and in a third run the last got it after 75 s. docs/clients.md says that a change applies within a second, also to open watches. A build from before a716c132 took 1.1 s.

**Cause.** An answer leaves a limit's line early only if that rule has left the file (`is_lifted`, crates/clients/src/limits/mod.rs:236). `tidemark limit` adds a rule that wins over the old one, and leaves that in place. Nothing matches the waiting answers again.

**Fix.** Any change of the file ends every wait. Each answer then finds the rule that matches it now, and waits for that one.

**Test.** `clients::a_later_rule_with_a_higher_rate_frees_a_watch_that_is_held_back`, and the script.

**Cost.** A change of the file can reorder the answers that wait.
