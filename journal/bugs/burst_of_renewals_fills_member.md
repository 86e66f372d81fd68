# Burst of renewals fills member

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** 9 MB of renewals on one connection grow an empty store by 2 GiB in a few seconds, where the script kills it. Each renewal under way takes about 10 KB. 1,000 streams took 2.6 GB, and one connection may have 10,000. It takes other (the same burst, sent to a member).

**Cause,** with the lines of e512f444. That of `burst_of_renewals_ends_others_lease`: crates/etcd/src/lease.rs:155, and crates/store/src/service.rs:276, where renewals skip admission. It is not `unfinished_messages_fill_member`: these messages are whole, and every answer is read.

**Fix.** None has been tried.

**Test.** `bugs/scripts/burst_of_renewals_fills_member.py`, which is expected to fail.
