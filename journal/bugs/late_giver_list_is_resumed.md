# A list from a cache that had not yet heard of a wrong copy was resumed at another

Status: fixed.

**Found by** a model tester of [the fix that tells all caches](restart_forgets_wrong_peer_copy.md), before any release had it.

**How it showed.** The giver served its wrong copy for up to a second after the finding, just when the finder's clients listed again. One of them then watched at the finder, and kept the wrong object.

**Cause.** Each cache refused only what it had served itself. Running caches do not take over the note's floor.

**Fix.** The note has a second revision, `wrong_until`, which each cache raises as it hears, and which all obey. Each rise ends every watch, since one may have begun from such a list. The finder raises it once more after 2.5 s, for a giver that has ended before it heard.

**Test.** `every_cache_hears_of_a_wrong_copy_from_the_note_or_from_its_own_witness`, and `bugs/scripts/late_giver_list_is_resumed.py`.

**Cost.** After a wrong copy, a client may list several times within three seconds.
