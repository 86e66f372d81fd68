# On a link of a few Mbit/s, one large write takes an edge out for a minute

Status: fixed.

**Found by** a model tester of users' reports.

**How it showed.** At 4 Mbit/s, one pod of 1.4 MB made an edge fetch 27 MB in abandoned attempts, and refuse all nodes for about 55 s.

**Cause.** When an edge joins its slices again, it timed each whole message and not the bytes that arrive (`crates/mirror/src/slices/streams/stream.rs`). That wait was cut back to 1.5 s at every attempt.

**Fix.** Each connection notes when it last received a piece of a large message. The feed, the slices, the refill, the backfill and comparisons all count silence from then. A message whose bytes keep arriving gets five times as long, and twice that after each attempt that ran out. The edge now has the pod after 4 s, in one transfer.

**Test.** `slow_members::an_edge_waits_for_a_large_object_whose_bytes_keep_arriving`, the unit test in `upstream/retry.rs`, and `bugs/scripts/edge_stuck_on_thin_link.py`.

**Cost.** A bulk read stays up to five times as long with one member whose link is thin, although another might be quicker.

**Considered and dropped.** Counting HTTP/2 frames is too coarse, since one has up to 256 KiB. With no limit on a trickle, one slow member could hold a part of a refill for minutes.
