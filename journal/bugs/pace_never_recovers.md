# A cache stayed slow after its link had recovered

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** After 3 s of drops in its own send queue, a cache sent a third of its former rate until the run ended. Events were 17 to 19 s late.

**Cause.** The scheduler took `tcpi_bytes_sent` less the retransmitted bytes for what a connection had sent. Linux counts a packet twice there if the machine's own queue has dropped it,
and not as a retransmission. Every later sample of that connection waited for bytes that did not exist, so the link always looked full.

**Fix.** A sample marks the acknowledged bytes plus those in the socket's queue (`SIOCOUTQ`), which remembers nothing.

A reading of the servers' other estimates and back-offs found two more that could not come back:

| Estimate | The state that it could not leave | Now |
| --- | --- | --- |
| How late an acknowledgement may be | A fault raised it to 256 ms. It fell only after a minute without a cut of the rate, and a full link always has cuts. In the model, the link then kept a queue of 6 s | It is 8 ms again once eight samples in a row arrive within that |
| A probe's least round trip, by which a refill gives way | It was the least of all time. After a move from a near member to a far one, every refill rested for 4 s and then ran one stream for half the time | It is the least of the last 30 to 60 s |

These end by themselves: the link's rate and its exempt addresses, the patience of the feed, of lanes and of bulk reads, the refill's pace, an election's wait, a store's move to more threads,
the pauses before a kind is listed again and before a lease is renewed again, and an edge's memory of a failed full cache.

**Test.** `bugs/scripts/pace_never_recovers.py` shows the first, which takes a network namespace. `a_full_link_gets_its_short_queue_back_after_a_fault` in `crates/net` and
`the_round_trip_to_a_more_distant_member_becomes_the_usual_one` in `crates/mirror` show the others.

**Cost.** One more system call for each sample.

**Tried and failed.** Halving the tolerance every 15 s changed nothing: under a long tolerance the rate overshoots so far that the cuts seem futile, which raises it again.
Slowing the raises to match took 80 s to recover, and cost an uneven network a tenth of its rate.
