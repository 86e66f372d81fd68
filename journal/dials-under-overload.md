# Dials under overload

**Result.** An overloaded cache makes each node's needed handshakes together, and closes the other dials. [The figures](#measurements) come from a busy machine.

It supersedes the order and the limits of [spare dials](spare-dials.md). That entry's counting, and its file for HAProxy, still stand.

## The problem

At about 1,000 real nodes for each core, 0.7.0 fell over a cliff. Addresses took turns breadth first, so a node's handshakes lay a whole round apart. After 2 s its parked dials were answered
whenever a turn was free, though no core was. That made the rounds longer, Go failed the waiting dials after 10 s, and all were dialled again.

A prototype closed an address's dials after two connections or one spare handshake, once 500 were parked. It took 4,000 nodes on four cores from 37 s to 9.4.
But with client-go the unanswered requests rose from 63 to 1,202, and each waited a second to try again.

## The rules

Closing a dial that somebody waits for delays a read by a second, and fails a write. So the less sure it is that a dial is spare, the further behind the cache must be to close it.
The *backlog* is the parked dials times the measured time of a handshake, which includes its wait for a core.

| What is known of an address's remaining dials | They are closed |
| --- | --- |
| The balancer has numbered them, and the requests equal them | In any storm, as before |
| The requests equal or exceed them, and none is known to be elsewhere | At a backlog of 1 s, which is Go's pause |
| Some are elsewhere, or some have no request and a search has not found their program | At a backlog of 3 s, or with 8,192 parked |
| The address stands for hundreds of clients, and three quarters of its last 32 handshakes were spare | The same. Those who waited dial again, with no spare dials among them |
| No client with that length of hello has thrown a handshake away, or a handshake of the address is under way | Never |
| Dials of the address were closed in the last 10 s | Only if one program explains them all, or the count has proved wrong |

- **Order.** An address that has had a handshake goes before those that have had none. So do a lone dial, such as a leader's, and the next try after a closing. The others keep one turn in eight.
- **Search.** A program's ports form a run. The first two handshakes go to the two ends at once, and each connection's requests strike out as many neighbours. So a node takes two handshakes, also among eight at one address.
  Where the runs are mixed, each request that is missing is worth one more try, or two if a search is then likely to succeed.
- **Evidence.** A third handshake used to show that the address throws spare ones away. What another address has shown of the same hello now does, once two programs have been found.
- **Patience.** At a backlog of 1 s, a handshake under way may keep its address's other dials waiting for 5 s in place of 0.5.
- A cache asks the kernel whether the client has left before it signs.

The limit of 2 s on parking no longer applies to a cache that is behind. The wait of 5 s for dials in the balancer, and the guess at three usual handshakes, are gone.

## Measurements
