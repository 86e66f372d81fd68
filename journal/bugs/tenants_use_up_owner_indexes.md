# Two tenants used up a member's indexes by owner

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** Two tenants with nine owned kinds each are both accepted, and then a node's list of its one object gets 421 at an edge for the last two kinds. It takes an operator's documented step (two tenants, with edges).

**Cause,** with the lines of e512f444. crates/kube/src/catalog.rs:92 counts one prefix's kinds, and crates/slices/src/source/mod.rs:145 all of a member's indexes. This is the remainder of journal/bugs/seventeenth_owned_kind_is_too_wide.md, which says that the manual now mentions it. No page in docs/ does.

**Fix.** An index decodes only the writes to its own keys. So the limit of 16 now counts the indexes over the same keys, and a server keeps up to 256 that are in use.

**Test.** `one_tenants_owned_kinds_leave_room_for_anothers`, and `bugs/scripts/tenants_use_up_owner_indexes.py`.

**Cost.** Each write is compared with the keys of up to 256 indexes. That was not timed. `collections apply` does not count all tenants' kinds, so a 257th still gets 421.
