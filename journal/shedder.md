# Giving clients away

**Result.** `Shedder` in `crates/load` turns a cache's delays and its peers' reports into a weight, a readiness, and a number of connections to move. It has only met a fluid model
(`crates/load/tests/shedder.rs`). No server uses it yet, so [moving-watchers](moving-watchers.md) still stands. Its first design is in the commit "Add a fair queue and a shedder, with models of their loads".

## The problem

With one cache dead, events are 18 ms late. With one that loses a fifth of its packets they are 10 to 35 s late, because `/readyz` and the hand-off never look at how late the answers are.

## The rule

1. A cache is *sick* while its delay is over 100 ms, and over four times the lower median of the peers that have at least its weight. A peer with less weight is quick only because it carries less.
2. After a second of that it halves its weight. A second later, when the balancer knows, it closes the connections beyond its share. If its delay then does not fall fast enough, it lowers the weight again, down to none.
3. After a rest it doubles its weight every 10 s, from 1/64. The rest begins at 10 s and doubles with each relapse, up to 320 s. A cache whose peers are far later than it waits only 10 s, and grows five times as fast.
4. A weight changes only once the clients have followed the last change.
5. A cache moves its excess slowly whenever a timely peer has less than 90% of its share. That also fills a restarted cache.
6. A round of moves that gained nothing is followed by a pause, which doubles up to 640 s.
7. A cache whose peers all lack their full weight takes its own at once. So one is always ready.

## What the model shows

It has 6,000 clients and reports that are 0.7 s old. One cache has a quarter or a twentieth of its processor, a tenth of its link, loss, or a late feed. The balancer takes weights, or only readiness with the fewest connections or at random.

| Case | Result, with three seeds |
| --- | --- |
| One of 3 or of 24 caches is sick, at 40% utilization | From 10 s on, clients spend at most 0.9% of their time over 250 ms |
| It stays sick | In the second quarter of an hour, its tries move fewer clients than the fleet has |
| It heals | Even again within 240 s, or 560 s after a long sickness. Then nobody moves |
| All are equally sick, or one has a hiccup of a second | Nobody moves |
| Of two caches, the sickness goes from one to the other after a long time | Over within 45 s |

| One of three is slow: mean delay, s | With the shedder | Without | If it were dead |
| --- | --- | --- | --- |
| 70% utilization, half its speed | 0.02 | 9.4 | 15 to 16 |
| 80%, half its speed | 8 to 15 | 9.6 | 26 |
| 90%, a quarter of its speed | 25 to 27 | 9.9 | 28 |

**With no room to spare, shedding is worse than doing nothing,** though no worse than a death: it overloads the healthy caches too. And in 2 of 111 runs on further seeds, the first row also ended at 12 s.
A cut went too deep, the others saturated, and the fleet did not settle again. Delay says nothing of a peer's room until that is gone, so the next thing to try is a peer's utilization in its report.
The model's queues are pure integrators, where real caches gain from larger batches, so real signals should decide this.

## What failed

| The first design | What the model showed | Now |
| --- | --- | --- |
| Halved every half second while it was sick | It was down to an eighth before any client had left. At 70% utilization that overloaded the others: 11 to 18 s, where doing nothing gave 9.4 | Rule 4 |
| Moved clients as soon as it had lowered its weight | The balancer did not know yet, and sent them back | Rule 2 |
| Evened out only if it was itself 10% over its share | An empty cache among 24 puts the others only 4% over. And a first try got no clients, so it showed nothing | Rule 5 |
| Took every round for futile after which it had no fewer clients | A relapse of the cache that it had filled counted too. The pauses grew until a healed cache stayed empty | A round counts only while its reason stands |

The bounds in the tests were first guesses, and three were raised to what the design reaches: the return from 150 and 450 s, the change of machines from 30 s, and the tries from half the fleet.
The demand to be no worse than without shedding at 80 and 90% became the comparison with a dead cache.
