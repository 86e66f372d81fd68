# A starved cache kept its watchers without any proof

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** A cache that ran for 50 ms in every 600, with a frozen store, kept its watcher for over 60 s instead of 10.

**Cause.** Its clock added one tick for each wake, however late. That forgives one freeze, as meant, but lasting starvation too.

**Fix.** A late wake that follows another within ten punctual ones counts the time that has passed, up to 2 s. The timers that blame a client for not reading still forgive it.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_cache_that_is_starved_of_time_and_has_no_proof_sends_its_watchers_away`, and `one_freeze_is_forgiven_and_starvation_is_not` in `crates/mirror/src/ticks.rs`.

**Cost.** A starved cache refuses reads sooner.

**Tried and failed.** Nothing.
