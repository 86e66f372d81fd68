# On a link of a few Mbit/s, one large write takes an edge out for a minute

Status: open.

**Found by** a model tester of users' reports.

**How it showed.** At 4 Mbit/s, one pod of 1.4 MB made an edge fetch 27 MB in abandoned attempts, and refuse all nodes for about 55 s.

**Cause.** When an edge joins its slices again, it times each whole message and not the bytes that arrive (`crates/mirror/src/slices/streams/stream.rs`).

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/edge_stuck_on_thin_link.py`, which is expected to fail.
