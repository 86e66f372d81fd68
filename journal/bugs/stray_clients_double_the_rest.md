# Two stray clients doubled a sick cache's rest

Status: fixed. No release had it.

**Found by** the simulation: seed 12005 of `a_sick_cache_gives_its_watchers_away_and_gets_them_back`, on 4e7d797d.

**How it showed.** An edge with a lossy link had given up all its weight. 100 s after the link had healed, it had only a quarter of its share of clients.

**Cause.** While it was still sick, it had two connections for a moment. To send such strays away, the shedder cuts the weight again, from nothing to nothing. That counted as a failed try, and doubled the rest from 30 to 60 s.

**Fix.** Only a cut of a weight above zero doubles the rest.

**Test.** `stray_clients_of_a_cache_with_no_weight_do_not_lengthen_its_rest` in `load`.

**Cost.** None.
