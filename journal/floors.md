# One floor for each resource

## The problem

In front of kube-apiserver, objects can change with no new revision: by other defaults, a changed CRD, or a return from another etcd. Each cause had its own bound.
One was in etcd, one in the memory of the cache that saw the change, and one known only to a kind's history. Forwarded watches were held to two of them, and only when they began. Model testers found six bugs in the gaps.

## The rule

A resource's floor is a function of the store's state: the later of the record of defaults and the note `tidemark%defaults-floor-RESOURCE`. It applies at each cache that has itself found the resource in its store.
No watch resumes from below it, and an open watch ends before it takes its client past a new one. The date of the CRD itself, which every cache reads from the store, bounds resumes too.

Both keys arrive on the feed, in order with the objects. So a history stops before a new floor, and a forwarded event is held until the cache has reached its revision and a changed CRD has raised the floor. Both end cleanly, and the resume decides.

| A cache finds | It notes |
| --- | --- |
| No note for `*`, at its start | The oldest revision from which kube-apiserver resumes namespaces. Memory serves nothing older, and [the resource's own watch cache decides](bugs/first_floor_expires_quiet_resume.md) |
| The resource in another etcd | That, and a mark. The floor does not rise |
| The resource back | This write, at which the others [look again](bugs/half_removed_override_expires_every_watch.md). The resource [waits for the operator](#a-resource-that-returns) |
| A changed CRD, 1 s later | This write |
| A ready kube-apiserver with another generation of the CRD | That. Once there is none, any cache notes this write |
| A list that shows a version otherwise than the last | This write |

A floor is the revision of its own write, so every later consistent list can be watched. A cache writes none if another has done so since the cause. If the store refuses the write, the resource is forwarded.

Caches of 0.5.0 and 0.6.0 ignore the notes, so the rule holds once all are upgraded. The note of a deleted CRD stays.

## A resource that returns

No floor can separate two etcds that have issued the same numbers. 0.7.0 noted how far the other etcd had come and raised the floor again there, and [missed later revisions](bugs/resume_from_unnoted_revision_of_other_etcd.md). Now the first cache that sees a resource elsewhere writes the mark `tidemark%defaults-elsewhere-RESOURCE`. Wherever a marked resource is back, nothing goes on from a revision. `tidemark accept-restore` deletes the mark and raises the floor, in one write.

- **The mark is a key of its own,** because 0.7.0 drops unknown fields of the note, and may be the first to find the return. A return that only 0.7.0 has noted gets a mark if the store has yet to pass the noted revision, and otherwise one more rise.
- **A false mark would stop a resource's watches,** so it takes a second look, at a process that keeps namespaces in this store, with no restore in between and none in doubt. A history that ends on a difference from the store writes nothing.
- **A cache's own continue tokens go on,** since only memory issues them.
- **A look that finds the resource elsewhere tries the other ready kube-apiservers,** or a resume could be forwarded to one that has it back.
- **The floor rises once for each mark.** Each rise ends every cache's history, and a cache that meets both sorts of kube-apiserver would cause the next.
- **Even a proper restore does not end the wait.** The other etcd may be more than one bump ahead.
- **The command writes the keys itself.** Counting acceptances in the note on restores would need no `--etcd-prefix`. But Tidemark's store has no such note, and accepting one resource would also dismiss every doubt about a rollback. Without `--resource` it leaves a resource that is still elsewhere.

## Options that were dropped

- **A first note for each resource, at its first read.** That was built. It refused a resume of secrets, which nobody had read yet, across a restart of kube-apiserver, and `TestGatewayResumesAfterALongOutage` failed.
- **An idle watch of each custom kind at each kube-apiserver,** whose end shows that a CRD has been applied. A cache that starts after the change learns nothing from it, and would have to refuse every resume until the kube-apiservers restart.
- **Looking at the floor now and then,** in place of at each forwarded event. One event in between takes the client past it.
- **The first write as the first floor.** Every informer would relist at the upgrade.

## What is left

[An override that no cache has seen](bugs/resume_across_unseen_override.md), and [a lateness that no cache has seen](bugs/resume_from_unreached_late_apiserver.md).
