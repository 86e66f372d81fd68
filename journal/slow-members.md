# Leaving a member that is slow but not silent

**The problem.** The feed, the lanes for slices and the probes each chose a member by a rule of their own, and none remembered what another had found. Probes are small and have their own
connection, so a member behind a thin link passes them. Five bugs came of that: a cache [stayed at a second slow member](bugs/cache_stays_at_second_slow_member.md), and an edge
[stayed at a late one](bugs/edge_stays_with_late_member.md), [stayed at a deaf one](bugs/edge_stays_at_member_that_hears_nothing.md), [kept returning](bugs/edge_returns_to_thin_link.md) or
[fetched slices from one that lagged](bugs/lagging_member_holds_up_slices.md).

**The rule.** A stream leaves a member that keeps it waiting, if there is another that is connected and not sick, slow, failing or a stray. The member then counts as slow for five minutes, and
the feed, the lanes, the copy and the probes all avoid it. Forwarded calls follow the probes.

| Who waits | For what | Limit, beside five round trips |
| --- | --- | --- |
| A full cache's feed, or a lane | A revision that a probe has shown | 1.5 s |
| An edge's feed | The same | 2.5 s |
| Any stream of slices | Any answer to its joins | 5 s |

A cache cannot tell its own thin link from a member's. It finds out by trying each member once. The last one is never marked, and is kept as long as before.

**Options that were not built.**

- *Blame the cache's own link after a majority was slow.* With two slow members of three, the cache would stay at the second.
- *Lower an edge's limit always.* An edge with one member would start each large object again.
- *Never return.* Caches would gather on fewer members for good.

**Cost.** A burst that is slow everywhere moves a cache once for each other member, and what was on its way is sent again. Its slices and its next copy then come from one member for five minutes.
That was not timed.
