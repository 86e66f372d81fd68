# One answer without peers gave a sick cache its full weight back

Status: fixed.

**Found by** seed 12005 of the simulation, in which an edge's link loses packets.

**How it showed.** The edge had begun to give its clients away. For one step of 100 ms it knew of no peer, so it counted as indispensable and took its full weight. Ten seconds into the fault it still had 0.29 of its share.

**Cause.** It had recently changed its member, and one answer held no report that was still valid. The shedder believed that at once.

**Fix.** A cache that has had peers counts as alone only after 500 ms without any.

**Test.** That seed, in `a_sick_cache_gives_its_watchers_away_and_gets_them_back` in `crates/sim/src/seeds.rs`.
