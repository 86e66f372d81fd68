# A client that puts a port or brackets in its TLS server name fails the handshake, where kube-apiserver serves it

Status: open.

**Found by** a model tester of certificates and guards.

**How it showed.** Clients with the server names `control.example:6443`, `127.0.0.1:6443` and `[fd00::10]` failed the handshake.

**Cause.** The TLS library refuses such a name while it reads the client's hello.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/odd_server_name.py`, which is expected to fail.
