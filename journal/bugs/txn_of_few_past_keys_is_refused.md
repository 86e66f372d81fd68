# A Txn that read a few keys in the past was refused

Status: fixed.

**Found by** a model tester who attacked [the price of a Txn](value_compares_stall_store.md). No release had the bug.

**How it showed.** 100 prefixes of one key each, at a revision that 25,600 other writes had followed, got `request is too large`.

**Cause.** Each range in the past was charged for every event since, as any of them might have deleted one of its keys.

**Fix.** A deleted key lies in only one of several disjoint ranges. The events are charged once for each further layer of ranges that overlap.

**Test.** `ranges_in_the_past_pay_for_later_events_only_if_they_overlap` in `crates/tidemark/tests/cluster/store/costly_requests.rs`.

**Cost.** A Txn that reads one range at many old revisions can still be refused for other keys' events.

**Tried and failed.** Nothing.
