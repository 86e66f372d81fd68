# Leaving a member that is slow but not silent

**The problem.** The feed, the lanes for slices and the probes each chose a member by a rule of their own, and none remembered what another had found. Probes are small and have their own
connection, so a member behind a thin link passes them. Five bugs came of that: a cache [stayed at a second slow member](bugs/cache_stays_at_second_slow_member.md), and an edge
[stayed at a late one](bugs/edge_stays_with_late_member.md), [stayed at a deaf one](bugs/edge_stays_at_member_that_hears_nothing.md), [kept returning](bugs/edge_returns_to_thin_link.md) or
[fetched slices from one that lagged](bugs/lagging_member_holds_up_slices.md).

**The rule.** A stream leaves a member that keeps it waiting, if there is another that is connected and not sick, failing or a stray. For five minutes, the feed, the lanes and the copy then prefer
the others, and among marked members the one that was slow longest ago. Probes ignore the marks, and forwarded calls follow the probes.

| Who waits | For what | Limit, beside five round trips |
| --- | --- | --- |
| A full cache's feed, or a lane | A revision that a probe has shown | 1.5 s |
| An edge's feed | The same | 2.5 s |
| Any stream of slices | Any answer to its joins | 5 s |

A cache cannot tell its own thin link from a member's. It finds out by trying each member once, and keeps the last one as long as before. The feed may try all again once it has caught up,
and joins after the 15 s for which a reader waits.

**What failed.** At first a mark ruled a member out for the whole five minutes, also for probes. So one burst [kept an edge at a member that became late](bugs/burst_keeps_edge_at_late_member.md)
afterwards, and [sent probes round a ring of caches](bugs/burst_slows_reads_in_ring_of_caches.md).

**Options that were not built.**

- *Blame the cache's own link after a majority was slow.* With two slow members of three, the cache would stay at the second.
- *Lower an edge's limit always.* An edge with one member would start each large object again.
- *Never return.* Caches would gather on fewer members for good.

**Cost.** Every burst that is slow everywhere moves a cache once for each other member, and what was on its way is sent again. Its slices and its next copy then come from one member for five minutes.
That was not timed.
