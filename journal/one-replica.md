# One replica for every mode

**Result.** We moved two modes onto a shared `Replica`, and the code grew by 55 lines. We had agreed beforehand to stop if those two moves did not shrink it. So the modes keep their own followers,
and share only [`Validity`](validity.md) and [`Source`](one-way-to-read.md). The trial is in f7328d12 and 9795f97a, which no later commit builds on.

## The problem

A cache follows changes, gets a snapshot and fetches older changes in three places: the mirror, the kinds in front of kube-apiserver, and the kinds of a cache with only the API.
Each has its own waiting and trimming. A review estimated that one replica, which never asks for its mode, would replace about 3,300 lines with fewer.

## What was tried

`Replica` took the readers' side: the wish for older events, the loop that waits for them, the holds and what is known of trimmed events. `Window` took the writer's: the history, its ages, its lowest revision, trimming and giving up.
The 51 unit tests of both modes passed, with only the paths to fields changed. We did not run the bugs' scripts on it.

| Move | Lines added | Deleted |
| --- | --- | --- |
| The shared types, and the mode with only the API | 193 | 99 |
| The kinds in front of kube-apiserver | 105 | 144 |

The counts leave out tests. The mirror was not moved. By reading, it would give up about 50 lines of trimming, but it has its own rules for the head's events and for a backfill, which would become options.

## Why there was so little to share

The estimate took the three for one mechanism. Only their outlines are alike.

| | Only the API | In front of kube-apiserver |
| --- | --- | --- |
| A read is fresh | After a bookmark, at a revision that may lie behind the head | At the mirror's barrier, in the mirror's era |
| A change is applied | When its watch has been compared with the last | When etcd has named it and kube-apiserver has shown it |
| The past arrives | Whole, from one replay and one list | Newest first, from peers, a replay, etcd and fetches |
| A reader stops waiting for it | At one revision | By six values, and by a grant from the mirror |
| A late read | Is forwarded | Is forwarded only if it is a get |

A single `step(input, now)` would have had to take each row as a callback, so we did not write that. The larger part, the bounds of the window and the choice of a resume's next step, had been shared already.

We had counted over 200 bugs against these mechanisms. We did not go through them, but what the trial shared holds none of the rules in that table.
