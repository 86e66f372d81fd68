# One way to read

**Result.** A list or a watch now reads from one `Source`, and the HTTP side does not know which: a full copy, an
edge's slices, or a kind that kube-apiserver supplies. One pure function decides each step of a resume, and another
where the gateway sends a read. This decision stands. **It did not make the code shorter,** which was one of its aims,
and a request to a gateway is still parsed twice.

## The problem

A review of the design found these, and each was plain to see in the code.

- The HTTP side chose between the mirror and a kind in every method that it called. The mirror then chose between its
  copy and a slice, with tests for an edge in between.
- A view with no state has an empty head. One missed check would have given an empty list.
- An edge said "too old" by cloning a view and changing its floor.
- A resume asked six things in turn, in a loop that had to ask some again after each wait. Only tests with real processes
  reached that order.
- The gateway compared the labels of its metrics, such as `"not allowed"`, to decide what a caller is told.

Two planned changes need the seam: serving resumes before the copy of etcd is complete, and a cache that has only the
Kubernetes API.

## What each change does

Lines are those of Rust source, with comments and without tests.

| Change | Commit | Added | Deleted | What it gains by itself |
| --- | --- | --- | --- | --- |
| The plan of a resume | `4c38c271` | 262 | 102 | The order of its questions is a table of tests, which takes no process |
| `Source`, `State` and `Refusal` | `d37da646` | 776 | 571 | The HTTP side no longer tests for an edge or a kind. A `State` cannot be made from a view that has none. Lines that name an edge's flag in `cache` and `mirror`: 40 before, 33 after, and two of them choose what a read gets |
| The gateway's `route` and `Why` | `c166bec9` | 249 | 121 | No branch on a label. A request's `PassedWatch` is worked out once, where it was up to five times |
| The trait `Store`, and the cache's own write moved out of `http/` | With this entry | 117 | 62 | Five methods list all that the HTTP side asks about the store. Only its constructor sees the mirror |
| A get's future is no longer boxed | With this entry | 4 | 3 | One allocation less, which makes up for the source's |
| **In all** | | 1,408 | 859 | |

The review had estimated 800 lines fewer. That counted on merging the four records of "nothing changed since", which is
not done. And three sources each spell out eleven methods, where one `match` had served two of them.

**Cost.** Nothing was added to the path of an event. The machine was too busy to time anything, so these are counts.

| | Before | After |
| --- | --- | --- |
| The future of a request, which it holds while it waits | 1,480 bytes | 872 bytes, and the source's future while that runs |
| Allocations for futures: a get | 1 | 1 |
| A list, a streamed list | 1 | 2 |
| A resume | 0 | 1 |
| A resume in front of kube-apiserver | 2 | 1 |

## Options

| Option | Why not, or why |
| --- | --- |
| An enum of the three sources | It allocates nothing. But every method is a `match` of three arms, and every request's future has the size of the largest |
| A trait whose methods return a ready value or else a boxed future | It spares a resume its one allocation. But each source needs its checks twice, once for each path |
| A trait with boxed futures | Chosen |
| A starting cache as a general `Fallback(Slices, FullCopy)` | The choice rests on the copy: whether it has a state, how far its window reaches, and whether a slice is worth waiting for. So `FullCopy` tries the slice itself |
| Only two methods, `state` and `changes`, with a cursor as the result | A resume must look at the window before it opens a cursor, and a watch with a state opens one on that state's own view. So `changes` gives a view, and `follow` the cursor |
| The second fetch of a resume inside the source | A failure of the second fetch hands the client off, and one of the first does not. Joining them would have changed answers |

Three facts still tell the sources apart, and `Abilities` names them.

## What could differ

No answer was meant to change. By reading, three do, and no test reaches them.

- An exact list whose history is replaced while it waits may get a view with no state. That is now a 429. It would
  have been an empty list or a failed assertion, if the new window had reached back far enough.
- An edge that refuses the revision below a history's first names its slice's floor in the 410.
- A read on a closing connection has one grace for a whole call to its source, where it could have two.

## What is left

- `Need` and the barrier's `Wants` now say the same. A kind has its own `Wanted`.
- "Nothing changed since" is still kept in `trimmed.rs`, `forgotten.rs`, `quiet.rs` and a slice's resume point. They are
  behind one method, but for the etcd port, which does not read from a `Source`.
- `View` still has `has_state`, and a watch's check for unreadable values reads it.
- A kind still takes its barrier from the mirror, and waits for the whole copy before it starts. Rights still read the copy.
- The gateway's `Attributes` and the cache's `Read` are two parses of one request. The second needs the kind's catalog,
  so joining them means splitting `Request::parse` into a stage that needs none and one that does.
- The cache still reports to the gateway by status and by extensions, through `Memory`. `route` decides what follows from
  each finding, but the checks of rights and of a withdrawn kind stay between the waits in `dispatch.rs`.
