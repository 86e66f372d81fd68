# One check for a client's revision

**Result.** The crate `replica` has one serializable `Validity`. Its `check` is the one comparison of a client's revision with restores, definitions and kube-apiserver's defaults, for reads from memory, for etcd's API and for
forwarded requests. The move exposed [one wrong answer](bugs/second_read_of_txn_crosses_rollback.md). It did not shrink the code, which grew by 213 lines. The decision stands. [Peers](read-once.md) have since been built, in another way than [the plan below](#what-is-left-for-peers).

## The problem

Each handler had to remember its checks. An exact list made four calls, and three front ends each had their own words for a doubt: `Store::restore_verdict`, `Backend::check_restores` and `Memory::doubt_about_revisions`, with five more methods beside them.
A cache that takes data from another has to compare what both know about revisions, and there was no value to send.

## What was built

The detectors are unchanged. A `Validity` is put together from what they publish, each time that it is asked for. Each path adds the floors that it had before:

| Path | Verdict, doubts, reissued revisions | Floors | What keeps a handler from forgetting |
| --- | --- | --- | --- |
| HTTP resume | Yes | `defined_since` | A cursor and a `Past` can only be made from a `CheckedRevision` |
| HTTP exact list or page | Yes | `defined_since` | The same. `exact_state` checks before and after it fetches the view |
| etcd's read from memory | Yes | `history_since` | `select`, the one way to a snapshot, checks by itself |
| etcd's read that is passed on, and its watch | Yes | `history_since` | Only that the checks sit where those calls begin |
| Preconditions and compares | The verdict. An HTTP write also renews a version in doubt | None | The same |
| Forwarded read | Yes | `defined_since` for the prefix. Then that of the CRD, `form_since` and `forms_recorded_since` | The same: `check_revision` |

The type guards only the first two rows. Elsewhere another server interprets the number, or it is hidden in a body, so no function of ours could ask for a `CheckedRevision`. etcd's watch makes its cursor first and checks afterwards, on purpose.

Lines without tests. `Verdict` and `Doubts` only moved, which accounts for about 60 lines on each side of the first row.

| Change | Added | Deleted |
| --- | --- | --- |
| The crate, and HTTP | 503 | 304 |
| etcd's API | 96 | 84 |
| Forwarded requests | 67 | 65 |

Speed was not measured. By the code, each step of an HTTP resume takes two read locks where it took three, and allocates nothing. The first revision of a history became an atomic, or a resume over etcd's API would have gained a lock.

Three small things behave differently:

- Reissued revisions are a `Spans`, which joins the oldest of more than eight. That only refuses more, and takes nine restores by wrong clocks in one cache's life.
- A forwarded read judges its revision and its kind's current one by the same `Validity`. Before, a verdict that turned between the two could let it pass.
- If such a revision is both from another prefix and possibly lost, its 410 names the restore.

## Options not taken

- **A `Validity` in each view.** A verdict changes without a new view, and has to be read after the view that is served. One that was published with the view would be too old.
- **One floor with its cause.** The gateway treats a revision that is only below the first record of forms more gently than one that is also below a known change. The highest floor alone cannot tell them apart.
- **All floors on every path.** Over HTTP the window refuses revisions below `history_since`, and etcd's clients see stored bytes, which no definition changes. Adding floors there would have changed answers.
- **`Scope`, `Segment` and `Provider`.** They would have had no second implementation yet. [The trait `Source`](one-way-to-read.md) showed what a layer costs that replaces nothing.

## What is left for peers

1. **A name for the history.** A `Validity` says which revisions are good, but not of which history. An era is one cache's own count, and so is `history_since`. Send a `Position` on our store, and on etcd the identity with the root of the note.
2. **Joining two.** The taker needs the stricter verdict, the higher of each floor and the union of the spans. `Doubts` leaves out what the cache has witnessed itself, so the result holds only for the data that came with it. Nothing stores a `Validity` yet, so the mirror needs a place for a peer's.
3. **Its age.** A sender may use only one that it has read after a probe which began after the request, as `hear_of_restores` does, and must read it again after the last byte.
4. **Equal forms.** The floors say since when a definition and defaults have held, but not which. Shown objects need the record's revision and the name of the defaults too.
5. **Checks that are still outside it:**
   - a kind's own floor in memory (`defined_at` and `limit_past` in `cache/src/gateway/shown/`, and `defined_at` in `reflected/`);
   - a page's identity, the skipped revision, split revisions, and revisions that the store has not reached;
   - a resource that has returned from another etcd (`refuse_if_returned`);
   - what caches ask of each other over the slice stream, which `earlier_past.rs` and `views.rs` compare with the first revision.
6. **`Scope`, `Segment`, `Provider` and the calls.** The origin's providers would wrap `mirror/src/upstream/refill.rs` and `backfill.rs`, and `cache/src/gateway/shown/past.rs` for a kind. Every cache already serves `Refill.Scan` and `Refill.Changes` in blocks, which is the shortest way to a first peer.
7. **A version on the wire.** The serialized form refuses unknown fields, since a later release's field may be a reason to refuse. A taker should then go to the origin.
