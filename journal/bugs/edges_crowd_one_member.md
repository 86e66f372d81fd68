# Edges crowded one member, and then moved in the middle of a storm

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** After a restart, three members had 11, 4 and 9 edges, and finished their joins after 9, 4 and 6 s. About 10 to 20 s later, six edges moved and joined 50,000 slices again.

**Cause.** Each edge drew its home at random. It then opened its feed on whichever member had answered the latest probe, and went home at its next survey.
Our first guess was that those edges blamed their members for their own lost packets. But with 15% loss on one machine, the only edge of six to leave a working feed was going home.

**Fix.** Members number the edges that greet them. An edge takes the number from the first member that answers, in the order of the URLs, and that names its home. It opens its feed there.
The edges of a sick or dead member go to the others in equal shares. An edge now logs why it moves.

**Test.** `edges::edges_that_start_together_spread_evenly_and_so_do_those_of_a_member_that_dies`.

**Cost.** An edge starts one round trip later, or 0.2 s later while a member is frozen.

**Not tried.** Asking each member for its load, which is zero for all when the edges start together.
