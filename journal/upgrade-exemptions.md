# Sparing the kinds that an upgrade of kube-apiserver leaves as they were

**Result.** After an upgrade, a kind's informers relist only if kube-apiserver's own bytes for it differ, or could not be compared. From 1.34 to 1.37 that leaves CSI drivers.
The decision stands. [The figures](#what-each-change-gains) are below, and so is [what is left](#what-is-left).

## The problem

[The record of defaults](new-defaults.md) ends every watch when the last old kube-apiserver has gone, since objects may look different at the same revision.
So [every informer relisted](ordinary-days.md) after each patch release, and nodes were interrupted for 11 to 13 s, although hardly any kind ever differs.

## The rule

The record and its holders stay as they are. Call the revision at which a build is removed from it S.

1. **A cache notes what it has shown:** the name of the defaults, a revision T, and a digest of all the kind's objects at T. It does so when a kind leaves a build, when the cache stops, and every few seconds while the record has several builds.
2. **Another build is compared with that** once nobody holds the old one. A cache asks its own kube-apiserver for the exact list at T, takes the same digest, and records the outcome for the others. The removal waits up to 20 s for this.
3. **The removal is noted.** Its transaction also writes the names that it removes, and the revision of the removal before it.
4. **If each removed build was equal, the kind is exempt.** Its history goes on past S, and may reach back to the removal before.
5. **Each watch that began with a resume at a revision R below S is judged,** be it open at S or opened later. It gets 410 if it selects a version that was written after T and up to R.

| Key, after `tidemark%defaults-v1-` | Value |
| --- | --- |
| `removal` | The removed names, and the previous removal. It counts only if it was written at S |
| `forms-VERSION-RESOURCE` | For each old name, T and the digest, and the name that it was compared with and the outcome |

## Why that is right

The promise is that a client at or past S holds each object as some build in the record shows it. Forwarded watches, and all watches at caches of 0.7.0, still end before S and cannot resume.
So the only way across is a watch from memory, in a history whose build is still recorded. If it began with a state, all that it holds is from that history. Otherwise take a version that its client holds on reaching S.

- Written after R: this history has sent it.
- Written up to both R and T: it is still live at S, so it was live at T, and is in both digests. The client got it from a build that was in the record between the last two removals. That one is still there, or its digest was equal.
- Written after T and up to R: nobody has compared it. The client does not select it, or it would have got 410.

Nothing here says which cache gave the client its objects, so crashed, paused and older caches need no case of their own. They can only leave T early, which costs relists.
Without the note of the removal, which 0.7.0 does not write, or without a digest for one of its names, the kind relists as before.

The argument needs five more things.

- **A digest holds one build's bytes.** A history used to fetch from any kube-apiserver while it was between two. Now that server must name the same defaults. A name without gates gets no digest, and neither does a kind
  that can change at a plain restart: one with a conversion webhook, or services that take the primary IP family.
- **Every build that a client has read from is recorded.** That did not hold for [forwarded reads](bugs/forwarded_list_keeps_unrecorded_defaults.md).
- **T lies above the kind's other floors,** or the digest would be that of an earlier definition.
- **JSON is equal if protobuf is,** unless a release has stopped writing some member as `null`. The table of those is used only to refuse.
- **Both builds select the same versions.** Otherwise a client could keep an object that only the old build selected, because the new one sends it no deletion. For versions that are live at T the digest shows that.
  A version that was replaced earlier is not compared. So a watch with a label or field selector passes only where kube-apiserver selects by stored values: in the six kinds whose resumes rest on that anyway, in services, and in custom kinds.
  This is the one step that rests on kube-apiserver's source and not on its bytes.

## Options

| Option | Outcome |
| --- | --- |
| Take builds of one minor release for equal | A guess. `new_gate_relists_only_its_kind` would catch only its crudest form |
| Compare the held state with the new list, in each cache | Needs no key, but fails when the cache restarts too, or sees only its own node's kube-apiserver |
| Watch both builds throughout, and chain digests of their events | Would also compare replaced versions. But a lone kube-apiserver has no time with both builds, so the exact list is needed anyway |
| Have each holder state the last revision that it served | No version would stay uncompared after a clean stop. But crashed and paused holders, and those of 0.7.0, would each need a fence of their own |
| End all watches at S, and compare before the next history begins | Built, in e6aa1b9d. The slowest kind of the slowest cache set S, 3 s after T. Clients had gone on to S by then, and looked as if they might hold any version in between |
| **Judge each watch by the revision at which it began** | Only those who resume between T and S can be hit, and nobody waits for the comparison |

Protobuf from 1.34 and 1.37 was equal byte for byte in ten of eleven kinds that were tried. We had expected new fields to show as empty values, and a comparison by the schema to be needed.

## What each change gains

Single runs of `compat/bench nodes`, with 400 nodes, 12,000 pods and 100 writes a second, and a debug build with optimization. All shared four cores of a machine with a load of 90 to 290, so the shares mean more than the times.

| `relabel`, after | Relisted: pods; worst other kind | Longest interruption, p99, s | Longest wait for a write, p99, s |
| --- | --- | --- | --- |
| e6aa1b9d, the first design. Kinds stay with their build while a ready server has it | 35.5%; 0% | 5.6 | 3.7 |
| e5d23786, open watches pass S | 0%; 0% | 3.6 | 4.0 |
| 4e246eec, a kind leaves a process that refuses dials, and later commits | 0%; 0% | 2.9 | 2.3 |

Before the last, a kube-apiserver that was shutting down kept the cache's watch for 3 s but refused its fetches, which stalled services at every plain restart too.
With `upgrade` on 0625177b, only the informers of CSI drivers relisted. The longest interruption had a p99 of 4.4 s, or 2.1 s for pods, and the longest wait for a write one of 1.9 s.
With `-restart all` as well, on 4e246eec, all informers of CSI drivers relisted, 2.5% of those of endpoint slices, 0.5% of those of pods, and no others. Probably those had been handed off by the last old cache between T and S.

On 32 quiet cores, with 5,000 nodes, the first design had 14.7% of the pods' informers relist and no others, and a p99 of 3.6 s. On ba3a3508 none relisted, and the p99 was 2.95 s, which misses the goal of 2 s. Each is one run of `relabel`.

## What is left

- A kind's watches still end once, cleanly, when it moves to the new build. All kinds do so together, so the fleet resumes at once. A history that changed its build in place would spare that.
- Each cache that finds no outcome yet makes the exact list itself.
- A cache that crashes outside an upgrade, and comes back to a new build, has noted nothing. Noting in calm times would move the revision of an idle store.
