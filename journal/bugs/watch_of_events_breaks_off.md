# A passed-on watch of events was broken off after its state

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** With the gate `WatchList` off, Python's client died of a protocol error at its own timeout, and when the cache stopped.

**Cause.** Such a watch gets no bookmark, so it counted as inside its state for ever.

**Fix.** The list of [paused_state_ends_cleanly](paused_state_ends_cleanly.md) decides. It is also made when the watch should move, and again ever more rarely until the state is whole.

**Test.** `a_watch_that_gets_no_bookmark_moves_once_a_list_shows_its_state_to_be_whole` in `crates/gateway` failed with the fix taken out. The script is `bugs/scripts/watch_of_events_breaks_off.py`.

**Cost.** That list.

**Tried and failed.** Nothing.
