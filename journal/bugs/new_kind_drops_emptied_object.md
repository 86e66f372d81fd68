# A damaged object of a newly declared kind was served as deleted

Status: fixed.

**Found by** a model tester of 0.8.0's mirror.

**How it showed.** While a cache was away, a kind with an owner was declared, an object was made, and a status alone was written over it. The cache told the owner that its object was deleted. Other caches answered with an error that names the key.

**Cause.** The feed had read those versions under the old catalog, and so looked for no replaced version. They were decoded later, and only a malformed one made the mirror start over. But a partial object counts as malformed only once its predecessor is known.

**Fix.** The mirror also starts over for a version whose predecessor the feed would have looked for. A key's first version needs none, so a new kind's first objects still end no watch.

**Test.** `an_overtaken_version_that_may_have_emptied_an_object_is_left_to_the_feed`, and `bugs/scripts/new_kind_drops_emptied_object.py`.
