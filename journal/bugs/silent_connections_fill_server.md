# Silent connections locked out clients that have certificates

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** 700 connections that sent nothing took all 640 places of a member with TLS.

**Cause.** A connection counted against a share only after its handshake.

**Fix.** Connections that have not finished their handshake count with those that have no certificate. While these exceed three quarters of the places, one whose handshake has taken 500 ms is closed, unless the server's own queue of handshakes is busy.

**Test.** `limits::connections::connections_that_never_begin_their_handshake_leave_room_for_clients_with_certificates` failed without the fix. The script is `bugs/scripts/silent_connections_fill_server.py`.

**Cost.** During such a flood, a real handshake that takes over 500 ms can be closed too.

**Tried and failed.** Nothing.
