# Stalled TLS hellos from many addresses hold up other nodes' dials

Status: open.

**Found by** the model that fixed [the same for one address](one_address_fills_dial_window.md), which left it.

**How it shows.** Callers with no certificate send thousands of TLS hellos from many addresses, and nothing more. The cache asks the balancer for fewer dials, and other nodes wait in its queue: 1.5 s after one burst of 8,000, against 0.2 s after 500. No open connection is hurt, and no answer is wrong.

**Why no rule removes it.** Until its second flight, a TLS client has shown no credentials. Take a fleet that dials over a full link, so that the cache's replies take 2 s to arrive. The cache sees the same hellos from the same number of addresses, and the same silence.
There it must hold dials back, or [the needed handshakes time out](../pacing-dials.md) behind the spare ones. So it does in both runs. The balancer's queue has one order for all, and knows even less.

| Idea | Why it fails, by reasoning |
| --- | --- |
| Count only the addresses that have authenticated before | A restarted cache knows none, and that is when it needs the window |
| Stop counting addresses whose handshakes stall | A fleet's stall too under overload, and a caller with an IPv6 network never repeats one |
| Ask the kernel whether the reply has arrived | The balancer acknowledges it for its client |

The same goes for the connections that such callers can hold. A firewall that admits only nodes keeps them away.

**Test.** `bugs/scripts/stalled_hellos_hold_up_dials.py`, which is expected to fail.
