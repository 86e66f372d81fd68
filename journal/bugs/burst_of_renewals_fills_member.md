# Burst of renewals fills member

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** 9 MB of renewals on one connection grow an empty store by 2 GiB in a few seconds, where the script kills it. Each renewal under way takes about 10 KB. 1,000 streams took 2.6 GB, and one connection may have 10,000. It takes other (the same burst, sent to a member).

**Cause,** with the lines of e512f444. That of `burst_of_renewals_ends_others_lease`: crates/etcd/src/lease.rs:155, and crates/store/src/service.rs:276, where renewals skip admission. It is not `unfinished_messages_fill_member`: these messages are whole, and every answer is read.

**Fix.** Renewals have [a path of their own](../renewals.md), with a fair queue at caches and members. One client has at most 1,024 under way, and its streams are not read beyond that.

**Test.** `etcd_api::renewals::one_clients_renewals_on_many_streams_take_only_its_share`. The script is `bugs/scripts/burst_of_renewals_fills_member.py`.

**Cost.** One client renews at most 1,024 leases for each round trip to the store, at each server.
