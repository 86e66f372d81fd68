# A forwarded watch that kube-apiserver holds never returns to memory

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** The manual says that a forwarded watch returns to memory within 10 s of when that is possible. A relay passed the cache's checks, and held forwarded watches. Three of four informers still waited in their first request 40 s after memory could serve them, and `/readyz` passed. No real kube-apiserver was seen to do this.

**Cause.** Only a watch that was forwarded for lateness, and has no headers yet, is taken back. One that was forwarded for its resource, or is held after its headers, is not. See `gateway/dispatch.rs` and `passed_watch/mod.rs` in `crates/gateway/src`.

**Fix.** Not tried yet. Take back any forwarded watch that has sent nothing, once memory can serve it.

**Test.** `bugs/scripts/held_forwarded_watch_never_returns.py`, which is expected to fail.
