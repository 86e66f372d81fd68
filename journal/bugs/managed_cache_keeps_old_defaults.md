# Managed cache keeps old defaults

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, consistent lists keep an object's old form after the last kube-apiserver with the old gates has gone (still after 30 s). It takes an operator's step: a rolling restart of kube-apiserver with another feature gate.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:92 moves the long watch to any process of the same release, and keeps the state.

**Fix.** None has been tried.

**Test.** `bugs/scripts/managed_cache_keeps_old_defaults.py`, which is expected to fail.
