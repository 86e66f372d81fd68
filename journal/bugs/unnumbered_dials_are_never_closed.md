# An overloaded cache did not know that it was behind with its handshakes

Status: fixed.

**Found by** a model tester of overload.

**How it showed.** 120 Go nodes dialled a cache that ran for 6% of the time, through a balancer that numbers nothing. It closed no dial in nine runs, and the p90 of their watches was 38 to 51 s. A lone dial took 11 to 45 s.

**Cause.** A dial joined the queue on a thread for handshakes, which took a turn, signed, and gave the turn back in one poll. So turns were always free, and the backlog lay unseen among that runtime's tasks.
The unit tests' model gives turns back later, and could not show it.

**Fix.** A dial joins the queue on the thread that has read its header. The p90 was then 6.3 s.

**Test.** `hellos_that_come_faster_than_they_are_answered_count_as_waiting` in `net`.
