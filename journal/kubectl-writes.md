# What kubectl and Helm need of a cache on its own

**Result.** Built-in kinds take strategic merge patches. Discovery is aggregated, and there are YAML bodies, `/scale`, the deletion of a collection, `immutable`, and a PUT
that creates. All of it goes through [the one write path](writes-over-http.md). Helm 4.2.0 installs, upgrades, rolls back and uninstalls the chart of `helm create` with
`--server-side=false`, which we checked by hand. This stands. Server-side apply is not built.

## The problem

A model tester of 0.7.0 ran 78 ordinary kubectl commands, and 24 failed. Most needed a strategic merge patch. One [reported success](bugs/drain_leaves_node_schedulable.md).

## Strategic merge patches

The merge keys come from the tags of Kubernetes' Go types, as one more word in the generated table. We publish no schemas of built-in kinds, so OpenAPI still does not offer this patch:
kubectl would then compute it from those schemas. As it is, kubectl uses the types that it was compiled with.

The format has no complete specification, and order is the hard part. kube-apiserver edits a list in place, and then consults it for the former order. So under `$setElementOrder`
a new item counts as old if it has taken the room of a deleted one. We do the same, with hash tables where it searches. Each merge pays for its whole list from the write's budget,
since a patch can name one container thousands of times.

`TestBuiltInKindsAreWrittenAsByKubeAPIServer` sends both servers the same patches, a third as kubectl computes them and the rest with random directives. In two long runs,
of 12,000 patches of four kinds in all, no answer and no stored object differed from kube-apiserver 1.37's. We fill in no defaults, so an object that differs is first given to
kube-apiserver as a dry run. A patch that kube-apiserver's validation refuses is not sent to us.

We refuse, where kube-apiserver does something:

- A merge key that is null or no scalar, a list that is both replaced and given an order, and a new item that an empty order leaves out. No client computes these.
- `$deleteFromPrimitiveList` with anything but a list of scalars. With `null`, kube-apiserver deletes the whole member.

A string that one patch both adds and deletes is kept or not by chance there, unless the patch gives an order. Here it is kept.

## The smaller parts

| Part | Chosen | Not chosen, and why |
| --- | --- | --- |
| Deleting a collection | An ordinary list with the caller's rights, and then an ordinary delete of each object | A range deletion would skip finalizers, and make one revision of many events. Reading the copy directly would not work at an edge |
| Its failure after the first deletion | 504 | Every other code promises that nothing has changed |
| Its path with a slash at the end | Refused | A script sends that when the name in its variable is empty |
| YAML | The library's events, rewritten as JSON by the rules of YAML 1.1 that Go's parser has | Parsed straight to a value, it would bypass the JSON path's budget, and its checks for repeated members and rounded numbers. Tags but `!!str`, and a second document, are refused |
| `/scale` | For the four built-in workloads. A missing `replicas` reads as 1 | A declared kind would need a new key in the record, and 0.7.0 serves no collection that has one |

## What still differs

- Every kind has a `generation`.
- `helm install --create-namespace` fails unless namespaces are declared. It is not needed, since every namespace exists.
- The deletion of a collection always answers in JSON, and [refuses `resourceVersion`](bugs/deletecollection_drops_version_precondition.md).
- YAML with [an unescaped line separator](bugs/yaml_line_separator_alters_text.md) is refused.
