# Leads about the feed, resumes and slow readers

Status: fixed.

**Found by** models that read the code or the journal. None of these had a script.

## A mass delete took a cache twice as long as a plain watcher

**How it showed.** In front of etcd, 400,000 deletions made the feed leave its member once or twice, and ask again. It happened only if the delete was the first write since the cache had filled. After any other write, even 1.2 million deletions moved no feed.

**Cause.** A starting cache asks for previous versions, and changed to a plain watch only with its next batch. etcd looks each previous version up, and is silent meanwhile.

**Fix.** The feed changes its watch as soon as the cache has its state. The cache then had the delete 0.6 to 0.7 s after a plain watcher, and before the fix 0.9 to 1.5 s after, in three runs each. What remains is etcd's own time, and the cache's to apply the events. Reads are refused if those add up to over 3 s, as the fifth promise allows.

**Test.** `upstream_watch::a_filled_cache_stops_asking_for_previous_versions_before_the_next_write`.

**Cost.** None. The cache opens the same second watch, only sooner.

**Tried and failed.** Waiting longer for an etcd that is alive. With 1.5 s of silence allowed, nothing changed. With 5 s, the cache took 7 to 8 s instead of 4 to 5, since it now waited for the previous versions. That showed the cause. The longer wait was taken out again, and with it its test, `an_etcd_that_answers_probes_is_not_left_while_it_builds_a_response`. A silent etcd is left after 0.3 s, as in 0.4.0.

## An old resume stalls etcd's writes

True, and bounded by the limit of 20,000 revisions: [about 0.16 s](etcd_outage_expires_all_resumes.md) on an overloaded machine. Any watch from the past has that cost, so only a 410 would avoid it.

## A lagging edge ends a resumed watch with no bookmark

True, and no bug. It happens if the edge loses its window or the slice before the watch has read its own revision. A bookmark would then name an older revision than the client has, or one whose events the edge has not counted. Without one the client keeps its own revision, and resumes from that elsewhere. The watch lasts a second first, so that client-go does not list again. The guarantees promised a bookmark to clients that are sent on, and now do not.

## The simulation fails with many large objects and slow readers

With 60% of objects large and nine readers in ten slow, 24 of 200 seeds stopped because the simulation's own etcd client took no answer over 4 MiB. It now takes any, as etcd's client does. Of seeds 200..600, none then got a wrong answer, and six had a late reader. Each was held up by the simulation's own client or links, and a delay breaks no promise:

| Seeds | What the late reader met |
| --- | --- |
| 243, 262 | The history held 16 KiB, less than one object. The simulated client ends a whole stream when one of its watches is too old, so a neighbour on that stream never moved on |
| 404 | Its initial state came through a window of 8 KiB, and ended only after 30 s |
| 307, 330, 386 | Streams between servers moved 16 KiB in each round trip. In 307 the caches filled only after 30 s. In the other two the feed never stood still, but its backlog had transactions of over 1 MiB, which the store sends uncompressed. In 330 each took nearly a second |
