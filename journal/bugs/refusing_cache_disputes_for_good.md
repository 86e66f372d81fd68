# A cache that refuses every read for its mistyped prefix keeps the others' watches from resuming

Status: open.

Stop that cache, or correct its `--prefix`.

**Found by** a model tester of this release's fixes.

**How it showed.** On an empty store, a cache with a mistyped `--prefix` answered one list. After the first object it was unready and refused every read, but every resume at the healthy cache got 410 for as long as it ran.

**Cause.** A cache that has once been used keeps its definitions alive in the record, also after it has found its prefix to be wrong.

**Tried and failed.** Nothing was tried. [The fix that brought this](resume_across_new_prefix.md) stays, because its bug was a wrong answer.
