# While no kube-apiserver is ready, real refusals become 429

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** Only a starting kube-apiserver should have its 401 and 403 turned into 429. One that had long been ready failed `/readyz` during `--shutdown-delay-duration`, and still served. Callers with tokens got 429 in place of 401, so no client fetched a new token, and in place of 403.
A patch of a config map that is named `proxy` got 429 too. By reading, an outage of a KMS plugin does this to all kube-apiservers at once.

**Cause.** `crates/gateway/src/apiservers/startup.rs` remembers only for each connection that its process has been ready, and a new token gets a new connection. `is_proxied_write` in `as_caller.rs` takes any segment `proxy` for the subresource.

**Fix.** Not tried yet. Remember for each `Process` that it has been ready. Test the subresource's position, as `is_long_running` does.

**Test.** `bugs/scripts/once_ready_apiserver_hides_refusals.py`, which is expected to fail.
