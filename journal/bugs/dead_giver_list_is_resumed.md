# A list of a wrong copy was resumed if its giver died before it had heard

Status: fixed.

**Found by** a model tester of [the fix for a late giver](late_giver_list_is_resumed.md), before any release had that.

**How it showed.** A relay falsified a cache's copy, and another cache found that. The giver served one more list before it had read the note, and was killed. Its client resumed at a third cache, and kept the wrong object.

**Cause.** The note lies outside the prefix, and is read once a second. So the giver went on to revisions above those that the note refused. Only the giver itself, or a timer in the finder, could refuse those too.

**Fix.** The finder first writes the empty key `tidemark%wrong-copy` under the prefix. That reaches every cache on its feed, in order with the objects. Each stops before that revision, and refuses all earlier ones.
No answer rests on a clock any more. The note still tells the caches that start later, and all of them if that one write fails.

**Test.** `a_cache_stops_at_the_alarm_on_its_feed_although_the_note_says_nothing`, and `bugs/scripts/dead_giver_list_is_resumed.py`.
A giver now lists nothing wrong after the finding, which spoilt the set-up of two older scripts. Their relays hide the new key from the giver, so they still test the note.

**Rejected, by reasoning.** A reading of the note after each silence would slow the probes just when etcd is slow. And the feed could still run ahead of that reading.
