# Schemas, and what kubectl needs

**Result.** A collection names a CRD file, and the store keeps its schema in the record. `jsonschema` 0.68 checks values, and we add
pruning, defaults, list keys and ratcheting. Of 24 everyday kubectl commands 5 worked at `3f3ded34`, and 23 do at `63df1492`. The other is
server-side apply. Programs in controller-runtime, kube-rs and Python give the same results here as on kube-apiserver 1.37. This stands.

## The problem

A model tester built a platform on 0.5.0. One `"replicas":"3"` stopped its controller in every namespace, because a typed informer cannot
decode a list that holds it. kubectl refused to write at all without OpenAPI. A stub of that is enough, but tells kubectl that the server
validates.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Library | `jsonschema`, with no default features, as draft 4. That has OpenAPI 3.0's boolean `exclusiveMinimum`, and its errors have a kind and a path | `boon` also has draft 4, and was not tried |
| Where the CRD goes | A key of the collections file, which also has the permissions | Applying a CRD by itself. `apply` replaces all collections, so that would silently drop every `writers` |
| Its form in the record | A string of JSON, compiled at the first write. TOML has no `null` for `collections show`, and no cache's start waits for a schema | |
| CEL and rare formats | Refused by name until `ignore` lists them, because bad objects would get in | A warning. That is kept for what lets nothing in: other versions, scale, odd columns |
| Defaults | At writes | Also at reads, as kube-apiserver does. Every read would have to decode its objects |
| Namespaces | Made up from the keys, with one lookup for each namespace of each collection. A watch repeats that each second | Storing them, which is a lifecycle. A watch that never speaks: kopf with `-n shop` waits for that event |

What a schema adds to the cost of a write has not been measured.

## What went wrong

- **Patterns.** We first set the library's engine to Rust's `regex`. It still checks the schema's patterns as JavaScript's, so it refused
  `[[:word:]]`. Patterns are now a keyword of our own. Rust's `\w` and `\d` take all of Unicode and Go's do not, so they are translated.
- **`tidemark put` grew objects.** It stored a built-in kind as Go would spell it, with its empty members. A pod of 1.4 MB then passed the
  store's limit. That form now serves only to decide whether the generation rises.
- **`put` is not an update.** With an update's rules it would drop the status and the uid of a copied object, and the fields of a newer
  Kubernetes. It keeps those. It always writes, so that the revision it prints is its own. `--force` skips these rules, and on `delete` the
  finalizers. It is off by default, so that a slip at the command line breaks nothing that controllers rely on.
- A model tester had a node store a leap second, which the library allows and Go cannot decode. That stopped every typed reader. It also
  misspelled an `owner`, which locked all agents out. Both are now refused.
- `"default": 1.0` was refused for an integer. That turned up among 81 respellings of two generated CRDs. No other was misread.

## Limits

`delete --prefix` looks for finalizers and then deletes, so it misses one that is added in between. Comparing the whole range would never
succeed under load.

We tried 42 values in each of 39 schemas on both servers. That found integers beyond 64 bits, `int32` on a number, embedded resources with
no kind, and checks of `uri` and `uuid` that were too strict. All are fixed, and 37 of the schemas are a test. These differences remain:

| Case | kube-apiserver 1.37 | Tidemark |
| --- | --- | --- |
| A list for a string that has a format | Takes it | Refuses |
| A time in lower case, for which Go clients fail the whole list | Takes it | Refuses |
| Null in a nullable enum, and empty `byte` | Refuses | Takes it |
| Objects under `additionalProperties: true` | Empties them | Keeps them |
| `hostname` | Its own pattern, which takes `YQ==` | RFC 1123 |

The metadata inside an embedded resource is not checked.
