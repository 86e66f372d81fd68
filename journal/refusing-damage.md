# Refusing damage

**Result.** The store refuses a value that is certainly damaged, before it proposes the write. It keeps no more last good versions, and applying a write parses nothing.
Every kind with an owner has the guards that pods had. A rewritten object with no `spec` is served only if the version before it is known to have had no owner, or the store has
vouched for that. This supersedes the store's part of [bad-values](bad-values.md) and [agreeing-on-damage](agreeing-on-damage.md).

**The problem.** The store took every value, and kept the last good version beside a damaged one. It knew no collections, so it had to guess which keys were pods, follow two
readings of each value, and limit what it kept. Each limit became a bug: [a large version was lost](bugs/second_damage_loses_large_version.md),
[a full store refused shorter text](bugs/full_store_refuses_shorter_text.md), [untyped protobuf got no note](bugs/untyped_protobuf_of_other_kinds.md), and
[declared kinds had no guards](bugs/status_put_looks_deleted.md). Since the store holds the record of its collections, it can tell the writer instead, who is the only one that can mend the value.

## What is certain

A cache's "cannot be served" is too wide, because no write of a kube-apiserver may fail.

| A kube-apiserver may write | Because |
| --- | --- |
| Encrypted data, CBOR, YAML, or protobuf of a kind that we do not know | Its flags choose the encoding |
| Another `apiVersion` | It is of another release, or a CRD's storage version has changed |
| Protobuf that does not fit our schema | Another release or a fork may use a field number otherwise |
| JSON that nests up to 10,000 deep | Our limit is 1,000 |
| A custom object with no `spec`, or of another kind, depth of key or type of owner than was declared | The declaration may be wrong. `namespaced` is true unless one says otherwise |

All that it writes names its type, its uid and its key's object. So a value is taken if it has those marks and one of these defects. The same defect without a uid is refused.
The cost is that a writer who keeps the uid can still store some damage, which readers then meet as they do in etcd.

## A verdict that rests on the old version

A partial object is damage only over one that had an owner. The member that judges may lag, and another write may come in between.

| Option | Verdict |
| --- | --- |
| Judge by the member's state, and propose | A pod that is bound meanwhile is emptied. Six writers on three members showed that in both of two runs of 900 steps |
| Judge while applying | Replicated state would depend on a parser again, and members of two releases would differ |
| Refuse every partial overwrite | Simplest, but `{}` over `{}` is no damage, and 0.5.0 serves it |
| **Wrap the transaction in a compare of that key's revision, and judge again if it fails** | Uses only what 0.5.0 can apply. Whole objects never take this path |

"Create it if it is absent" must still answer that the key exists. So a damaging put in a branch that would not run is replaced with a read of a future revision, which fails the whole
transaction if that branch runs after all. The wrapper nests one deeper, and prost stops at 100 levels. A client's deepest transaction would have become a committed command that no member can decode,
so one that needs the wrapper may nest only 40 deep. And since a few KB of such puts can name gigabytes of stored values, a transaction may have only 32 MiB parsed.

## What a reader may conclude from no note

My first design had caches trust our store: a partial object without a note must have passed the check. That is false for an import, for a write before the collection was declared or through a member that
has yet to apply the declaration, and for one that a member of 0.5.0 has proposed. Worst, it is false for 0.5.0's own data. Notes were made while applying, so they are in snapshots and not in the log, and an upgraded
member that replays its log makes none. I noticed that only when a script needed old data. Each case would have made a pod look deleted.

| Option | Verdict |
| --- | --- |
| Trust, and list the cases | Wrong answers |
| Keep 0.5.0's notes for commands that nobody has judged | Loses nothing in an upgrade, but keeps the parser in `apply` and all of the guessing. Does nothing for imports |
| Vouch by revision: all after the record's | A lagging member and one of 0.5.0 break it |
| **The proposer vouches, and the value gets an empty note** | One rule on etcd and on our store: with no note, search the history, and if that is gone, fail |

The vouch is a field in front of the transaction, which 0.5.0 skips. Notes are in no digest, so members that differ in them agree. A member's index sends a partial object without a note to every owner's slice, whose holder then searches.

The price is paid by old data. An object that was rewritten without a `spec`, and never had an owner, now fails its kind's readers until it is written with one. And a value that is damaged at the time of the upgrade loses its last good version,
unless a snapshot holds it. Both are errors that name the key, and the changelog has the steps.

Without notes, edges search more. In the simulation, an edge took over 4 s for a slice whose past held dozens of damaged versions, since it asked the member for each although the event had brought the version before. It now uses that one.

## What a put costs

Instructions for one put that overwrites a key, by callgrind, in release builds of 3f3ded34 and 20d2b5ea. One member took 1,000 puts from one client, one at a time, so the whole includes a sync, packing and the index.
The machine was too busy for timings. The second build also has that day's other changes, so only the columns of the checks are this decision's alone.

| Value | Before: the note, on every member, in `apply` | Now: the check, on one member, before the proposal | The whole put, before | Now |
| --- | --- | --- | --- | --- |
| A pod in JSON, 4,654 bytes | 42,100 | 43,900 | 395,000 | 395,000 |
| The same in protobuf, 2,997 bytes | 30,500 | 35,400 | 353,000 | 359,000 |
| A lease, 139 bytes | 5,000 | 4,800 | 95,000 | 96,000 |
| That JSON outside any collection | 85,800 | 800 | 349,000 | 265,000 |

So the check is a ninth of a pod's put, and about 9 instructions a byte of JSON. Three members together spend a third of what they did, and none of it on the one thread that applies writes. A put that creates a key
paid nothing before, and now pays the same. Finding the collection takes about 1,300 instructions, since every write looks at the revisions of the records. A task that followed them would save that, but a write could overtake it.

`judge` is one `decode_stored`, which is also all that `outline` does before it writes its bytes. The outline took another 40,900 instructions for that pod, on every member. Once the member that takes a write packs and outlines it, one parse can serve both. `mvcc` now uses `kube` only in `outlines.rs`.

## Checks

The simulation's writers offer values that must be refused, and write others that must be taken. Of 40 seeds, all catch a store that takes damage, 34 a cache that forgets what a value replaced, and 8 an outline that ignores the version.
In a seed that compacts, a bad overwrite may now fail any reader of its range, so half of the seeds that used to compact keep their history. kube-apiserver 1.34 and 1.37 write JSON, YAML and protobuf to the store with no refusal.

## The rules in 0.6.0

A *partial object* is JSON, of a kind with an `owner` in its value, that has neither a `spec` nor the owner's field, as when somebody writes a status alone. If the owner lies outside `spec`, any member besides
`apiVersion`, `kind`, `metadata` and `status` makes it whole. Except in a pod, so do an `apiVersion`, a `kind` and a `uid` together. To take an object from its owner, write it with a `spec`, or with an empty owner.

A transaction is refused if any of its branches has a damaged value. A partial object, or a put with `ignore_value` of a value that is damaged already, counts only in the branch that runs.

A cache looks for the last good version up to 1,000 versions back, and remembers it while it runs.
