# A storm reset the lists of clients that were only short of CPU

Status: fixed.

**Found by** `compat/bench managed`.

**How it showed.** When 2,000 pods each streamed 20 MB, up to 1,200 lists were reset. Each began again, with two more reviews at kube-apiserver.

**Cause.** While a class of answers was full, every answer in it that had been unread for 2 s was reset, even if nobody waited for a seat. A client that is starved of CPU pauses for that long.

**Fix.** An unread answer is evicted only while its class is full and somebody waits. It then gets 8 s, which is just below the shortest wait after which a read is refused. It gets 2 s only if no answer of its class is being read.

**Test.** `an_unread_list_loses_its_seat_only_to_one_that_waits_and_soon_only_at_a_standstill`. The benchmark reset 769, 671 and 615 lists without the fix, and none in six runs with it. There is no script.

**Cost.** Dead readers among live ones keep their seats for 6 s longer. The three caches ended the storm with 1.0 to 1.3 GB, where they had 0.8 to 1.0. The median pod was fresh [later, and the last no sooner](../api-only.md#the-storm-without-resets).

**Tried and failed.** Nothing.
