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
| The resource in another etcd | That, and that etcd's revision. The floor does not rise |
| The resource back | This write, at which the others [look again](bugs/half_removed_override_expires_every_watch.md). The floor rises again when the store passes the other etcd's revision |
| A changed CRD, 1 s later | This write |
| A ready kube-apiserver with another generation of the CRD | That. Once there is none, any cache notes this write |
| A list that shows a version otherwise than the last | This write |

A floor is the revision of its own write, so every later consistent list can be watched. A cache writes none if another has done so since the cause. If the store refuses the write, the resource is forwarded.

Caches of 0.5.0 and 0.6.0 ignore the notes, so the rule holds once all are upgraded. The note of a deleted CRD stays.

## Options that were dropped

- **A first note for each resource, at its first read.** That was built. It refused a resume of secrets, which nobody had read yet, across a restart of kube-apiserver, and `TestGatewayResumesAfterALongOutage` failed.
- **An idle watch of each custom kind at each kube-apiserver,** whose end shows that a CRD has been applied. A cache that starts after the change learns nothing from it, and would have to refuse every resume until the kube-apiservers restart.
- **Looking at the floor now and then,** in place of at each forwarded event. One event in between takes the client past it.
- **The first write as the first floor.** Every informer would relist at the upgrade.

## What is left

[Revisions of another etcd that no cache has noted](bugs/resume_from_unnoted_revision_of_other_etcd.md), and [a lateness that no cache has seen](bugs/resume_from_unreached_late_apiserver.md).
