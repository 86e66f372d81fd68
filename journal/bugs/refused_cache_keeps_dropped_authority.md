# Refused cache keeps dropped authority

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The dropped CA's clients go on listing secrets from memory, including ones written after the drop, while kube-apiserver answers them 401. It takes an operator's step (a CA is dropped that has also signed the client certificate in the cache's kubeconfig, which the manual allows), with --ca a copy of the old file and local rules on (the default from 1.36; `--authorization-mode` before).

**Cause,** with the lines of e512f444. crates/gateway/src/apiservers/server.rs:406-424. `dial` notes the authorities that the handshake named only after `/metrics/slis` has succeeded, and that now gets 401, so the drop is never noted. The server counts as `Gone`, but gateway/dispatch.rs:90 calls `ensure_some_left` only for watches, and rights/authorizers.rs:131-143 keeps the local rules while the old finding's idle connection stays open. The kind's open watch keeps memory fresh.

**The same mistake elsewhere.** By reading, any failure of the own lane's first request hides a drop (an expired token, a deleted rights.yaml). It ended after 92 s in one run on 1.37, which fits kube-apiserver closing the finding's idle connection after 90 s.

**Fix.** None has been tried.

**Test.** `bugs/scripts/refused_cache_keeps_dropped_authority.py`, which is expected to fail.
