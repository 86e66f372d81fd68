# A gRPC call outlived its deadline

Status: fixed.

**Found by** a model that read the servers against gRPC's specification.

**How it showed.** A Lock call with `grpc-timeout: 500m` still waited after 8 s, at a member and through a cache. A client that does not cancel its own calls could be given a lock long after it had stopped waiting.

**Cause.** The header was neither read nor passed on.

**Fix.** The connection resets the call's stream at its deadline, and a cache passes on the time that is left. [Other differences](../grpc-by-its-specification.md) were mended with it.

**Test.** `etcd_api::grpc` in `crates/tidemark/tests/cluster`, `an_answer_is_cancelled_at_its_deadline_whatever_it_waits_for`, and `bugs/scripts/grpc_deadline_is_ignored.py`.

**Cost.** 16 bytes for each open stream.
