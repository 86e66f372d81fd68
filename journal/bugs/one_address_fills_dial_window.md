# One address's silent connections held up the dials of all others

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** One address left 8,000 connections silent. Other nodes then waited 6 s in the balancer for an idle cache.

**Cause.** Every new connection held a place in [the window](../pacing-dials.md) for up to 2 s, so the balancer passed on only 1,000 a second.

**Fix.** A dial counts only from its TLS hello on, and at most 96 of an address's do in a quarter of a second. Thousands of hellos that stall at many addresses still look like a slow link, and slow the others down.

**Test.** `one_address_cannot_make_the_smallest_window_short` in `net`, and `bugs/scripts/one_address_fills_dial_window.py`.
