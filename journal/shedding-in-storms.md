# An overloaded cache keeps the watches that it has begun

**Result.** In a storm, a cache now steers only work that has not begun. This amends [the shedder's rules](shedder.md#the-rules-in-060) and [their pace](pacing-moves.md).

## The rules

| When | Then |
| --- | --- |
| A read is refused for want of proof | Its connection takes no more requests, but its watches go on. If all peers are busy too, the connection stays as it is |
| A crowd has arrived, and the cache is still late or has a queue | It is not sick. That holds until half of its peers have finished, and for twice their time beyond: at least 4.5 s, and at most 60 |
| In such a storm it has no proof for 10 s, and all its peers report that they are busy | It keeps its watchers, until 5 s after a peer has ceased to be |
| Watches or dials have waited for 3 s, and a peer has no queue | It shows the balancer 1% of its weight. The last waiting watches are refused, and the other watches of their connections stay |
| A crowd arrives, and its process gets under 45% as much of the time as the others' do | It gives up its weight, and refuses all that has not begun |
| It is sick, and over 1 s late, or its link is bad, or it seldom runs | It moves its clients at once, as before |
| It is sick, and less late than that | It waits 3 s more. It then moves clients only while it is late and most peers have room |
| An edge's feed alone is far later than its peers' | It tries another member before it counts as sick, at most once a minute |
| A late feed or a standstill has not shown for 3 s | The whole weight is back. Each relapse doubles that time, up to 32 s. A standstill that returns may be a quota, and is treated like the next row |
| Any other sickness has ceased to show | It rests and doubles its weight as before, since only clients can show whether it is well |
| A balancer asks for its weight | No sickness makes it fail `/readyz` |
| None does | It fails `/readyz` while a sickness shows, and for the same 3 to 32 s after. With its share of clients, it also fails while a sick peer sends some away |

The reports have not changed, so a pool may mix this build with 0.7.0. Those caches go on moving clients by their own rules.
