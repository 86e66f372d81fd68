# Whom a damaged value concerns

**Result.** A value that cannot be decoded is selected as the last version of its key that could. The store keeps that whole version
beside the damaged one, and a cache in front of etcd looks it up. A value whose name or namespace differs from its key's is never sent.

[Agreeing on damage](agreeing-on-damage.md) supersedes this entry's test for damage, and the way in which slices carry damaged values.
[Refusing damage](refusing-damage.md) supersedes what the store keeps.

**The problem.** 0.3.0 guessed "no labels, empty fields". A pod rewritten with a trailing comma left its node's list, which answered 200,
so the node stopped it. It also entered the list of pods without a node, which failed the scheduler. And deleting a copy of an object told
watchers that the original was gone.

## What the store keeps

| Option | Verdict |
| --- | --- |
| The replaced version's labels and owner | Caches declare their own fields, and the store does not know them. Rejected |
| Every key's previous version | Doubles the memory, and does not survive two bad writes. Rejected |
| Refusing damaged values | etcd accepts them, and the store must be right without understanding a value. Rejected |
| **The whole last good value, only beside a damaged one** | Costs one check of each overwriting value, and memory only while a key is damaged |

The store's test for damage needs no collection, and knows only pods by their keys. If a cache cannot decode a value that the store let pass, it finds no note and searches the
history as it does on etcd. If that fails too, the value matches every selector. So a disagreement gives an error, never a short list.
The note is in no digest, because members of 0.3.0 make none.

Secrets get no note, since overwriting one must destroy it. Kubelets read them by name, which a damaged value keeps in any case.

## How the note travels

| Option | Verdict |
| --- | --- |
| A new form of entry | Every stream would have to negotiate it, and an old member could not take a new leader's snapshot |
| A field in `KeyValue` | Reaches every etcd client, or splits the watches that share their bytes |
| **A skippable zstd frame after each block, and `Refill.Replaced` for the feed** | Old readers pass over it, and blocks without notes are unchanged |

A filled cache asks nobody, because it holds the version before each event. The files' version is 3 all the same: an older release would
open them and drop the notes without a word.
