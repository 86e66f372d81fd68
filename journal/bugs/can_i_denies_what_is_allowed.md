# Can i denies what is allowed

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `can-i` says no, even to an administrator, for creating Events through events.k8s.io and for `get /metrics`, which both work. It takes plain use.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/reviews.rs:79 and :102 know only `resourceAttributes` of served collections.

**Fix.** A review maps writes through `events.k8s.io` as a request does, and answers for discovery and the cache's own paths.

**Test.** `a_review_knows_the_events_api_and_the_caches_own_paths`, and `bugs/scripts/can_i_denies_what_is_allowed.py`.
