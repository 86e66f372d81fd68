# Contended write too large for etcd

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** 78 of 80 tiny patches of a ConfigMap of 900 KB get 413 "request is too large" when four clients send them at once. In turn all succeed. It takes plain use (a cache in front of etcd; several writers of one object of over about 750 KB).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:184 takes the line's version as unproven, and :204 then compares its whole value, so the transaction holds the object twice. Only `guess` has the limit of `SMALL_BYTES`.

**Fix.** The line of writers is a plain lock, and hands on no version. A write that had to wait reads the key once it has its turn, so its version is proven and only the revision is compared. A large value that replaces a small one from memory is preceded by a read too.

**Test.** `writers_in_line_send_etcd_a_large_object_only_once` in `crates/tidemark/tests/cluster/own_platform/writes/races.rs`, and `bugs/scripts/contended_write_too_large_for_etcd.py`.

**Cost.** One more read for each write that waits in a line. It was not measured.
