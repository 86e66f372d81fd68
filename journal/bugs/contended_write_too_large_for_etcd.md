# Contended write too large for etcd

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** 78 of 80 tiny patches of a ConfigMap of 900 KB get 413 "request is too large" when four clients send them at once. In turn all succeed. It takes plain use (a cache in front of etcd; several writers of one object of over about 750 KB).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:184 takes the line's version as unproven, and :204 then compares its whole value, so the transaction holds the object twice. Only `guess` has the limit of `SMALL_BYTES`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/contended_write_too_large_for_etcd.py`, which is expected to fail.
