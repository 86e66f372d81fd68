# Can i denies what is allowed

Status: open.

**Found by** a model tester of real clients.

**How it showed.** `can-i` says no, even to an administrator, for creating Events through events.k8s.io and for `get /metrics`, which both work. It takes plain use.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/reviews.rs:79 and :102 know only `resourceAttributes` of served collections.

**Fix.** None has been tried.

**Test.** `bugs/scripts/can_i_denies_what_is_allowed.py`, which is expected to fail.
