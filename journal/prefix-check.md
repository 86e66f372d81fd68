# A mistyped prefix

**Result: until a cache has seen a key of its own, it moves to a revision only after looking there for objects under another prefix** (fbd22a6).
If it finds some it serves nothing, until the first key is written or `--allow-empty-prefix` is given. A cache with data usually pays one read of one key, at its start.

Since [wrong_prefix_with_keys](bugs/wrong_prefix_with_keys.md) only an object ends the checks, and the search has no limit.

A cache with `--prefix /registy` was ready and listed nothing. Its bookmarks then carried informers past changes, which a correct cache never sent them again.

| Option | Why not |
| --- | --- |
| Refuse whenever the prefix is empty | A new cluster is empty |
| Check each collection | A new definition is rolled out before its first object |
| Check once, at the start | A cache that starts before the first object would never notice |
| Check every second | Bookmarks would pass the changes of that second |
| **Check before each step of the feed, while no key is known** | Chosen |

An object is a key that contains the directory of one of the cache's collections, such as `/pods/`. So locks and compaction marks elsewhere do not count, and the
prefixes `/` and `/reg`, which hold every object and lead to none, are caught. The search reads at most 32 pages of keys.

Two things went wrong. A cache behind a starting cache waited for that one's copy, only to ask what it had checked already. It now relies on an upstream cache with the same prefix.
And the pause between two checks was four times as long as the last check, which on a busy machine outlasted the reads that waited. It is now 100 ms at most.
