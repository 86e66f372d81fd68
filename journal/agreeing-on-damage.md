# Agreeing on damage

**Result.** No declared field makes a value damaged. A damaged value is selected by its last good version and by its own labels and fields. The store finds that version
under two readings, for pods and for other kinds, and a cache takes the one that fits its collection. This extends [Whom a damaged value concerns](bad-values.md).

[Refusing damage](refusing-damage.md) supersedes the store's part, and has made an owner of the wrong type damage. Notes with two readings are still read.

## The rule

A cache trusts the note beside a damaged value. So *the store may never pass over a version that the cache would have served*. The other direction is safe: if the note
holds a version that the cache cannot serve, or there is no note, the cache searches the history, and without an answer it fails every reader.

| Reading | Damaged when | Used by |
| --- | --- | --- |
| Any kind | It does not parse, its name or a label is no string, its key does not end in its name, or has no part that is its namespace | Every collection but plain pods |
| A pod | Also when its kind, version, `spec` or `spec.nodeName` is wrong, or it has no `spec` and its last good version had a node | `v1` pods without `equivalent-versions` |

Each test fails only values that those collections refuse under every prefix and every set of fields. The key's shape now decides only whether a note is worth keeping.

## Slices

A member places a damaged value with the one owner whose selectors can take it. Only a value with two owners, or whose last good version is not noted, goes to every
owner's slice. The holder then looks that version up, as its feed does. An owner's definition has version 3, because older sources place values differently.

## Options that were set aside

| Option | Why not |
| --- | --- |
| Every pod without a `spec` is damaged | 0.4.0 serves `{}` as a pod, and programs may rely on it |
| A better guess from the key | `/registry/example.com/pods/` and `/tenant/pods/` cannot be told apart, and pods may lie under any prefix |
| A note whenever the `apiVersion` changes | After a migration of versions every object would keep its old value for good |
| A field of the wrong type is damage | The store does not know the fields. It reads as a text that no selector equals |

## Suspicions that were tried

| Seen or read | Outcome |
| --- | --- |
| Continue tokens cross a change of `--collections` | Fixed with [resumes](bugs/resume_across_new_definition.md) |
| An edge with another `--prefix` lends its right to secrets | Fixed by [the same check](bugs/edge_lends_right_to_secrets.md) as for another collection |
| A `prefix` that starts with `registry/` or ends in a space lists nothing | It stops the start |
| A default of `False` is taken as typed | Left so. Conditions have that text, and a declaration does not say a field's type |
| A job's numbers are rewritten, and `"name": 7` is served | Fixed with [jobs](bugs/odd_job_aborts_servers.md) and [odd keys](bugs/two_keys_listed_as_one_name.md) |
| Other panics that input can reach | A model read the `expect` and `assert` sites of `kube`, `slices` and the cache's HTTP side, and found none |

## What is left

In front of etcd, a cache that starts after a compaction sees only `{}`. A pod that was created so, and one that was on a node before, look the same to it. That was [a bug](bugs/compaction_hides_emptied_pod.md).
