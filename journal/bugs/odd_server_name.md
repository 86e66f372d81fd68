# A client that puts a port or brackets in its TLS server name fails the handshake, where kube-apiserver serves it

Status: open.

**Found by** a model tester of certificates and guards.

**How it showed.** Clients with the server names `control.example:6443`, `127.0.0.1:6443` and `[fd00::10]` failed the handshake.

**Cause.** The TLS library refuses such a name while it reads the client's hello.

**Fix.** None is possible with a released rustls. 0.23.49 sends the alert in `process_client_hello`, before any setting or hook of ours is asked.
Its 0.24 has the setting `invalid_sni_policy`, and `IgnoreAll` is the whole fix, but so far there is only 0.24.0-dev.4. Set it in `server_config` in `crates/net/src/tls.rs` once that is released.

**Tried and failed.** Only by reading. Mending the name before rustls reads the hello cannot work, since both sides hash the hello's bytes into the handshake's keys. A patched copy of rustls
would cut us off from its security updates, for names that RFC 6066 forbids.

**Test.** `bugs/scripts/odd_server_name.py`, which is expected to fail.
