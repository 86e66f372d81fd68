# A rolling restart sent crowds of clients to one cache

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** Rolling restarts of 24 edges lost 9,071 and 53,731 watches.

**Cause.** A drain spread its watches over 2 s, but each node dialled when its first watch ended. The balancer gave all of them to the edge that had just started.

**Fix.** Connections leave one after another, and a starting cache raises its weight slowly. Real nodes [still lost 10 and 449 watches](../pacing-moves.md#measurements), probably for another reason.

**Test.** `a_quick_rolling_restart_sends_no_cache_a_crowd`, and `shedding::a_stopping_cache_keeps_its_port_open_and_its_weight_low_while_its_watchers_leave`.
