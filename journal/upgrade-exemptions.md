# Sparing the kinds that an upgrade of kube-apiserver leaves as they were

## The problem

[The record of defaults](new-defaults.md) ends every watch when the last old kube-apiserver has gone, since objects may look different at the same revision.
So [every informer relisted](ordinary-days.md) after each patch release, although hardly any kind ever differs.

## The rule

The record, its holders and the moment of a removal stay as they are. Call that removal's revision S.

1. **The removal is noted.** The same transaction writes the names that it removes, and the revision of the removal before it.
2. **A cache notes what it has shown** when a kind leaves a build, and when the cache stops: the name of the defaults, a revision T, and a digest of all the kind's objects at T, in kube-apiserver's own bytes.
3. **A history that begins after S compares.** For each removed name it asks its own kube-apiserver for the exact list at that T, and takes the same digest. It records the verdict for the other caches.
4. **If all are equal, a watch may resume from a revision R below S,** back to the removal before. If R lies above T, it gets 410 if it selects any version that was written after T and up to R.

## Why that is right

The promise is that a client at or past S holds each object as some build in the record shows it. Every open watch, from memory or forwarded, still ends before S, at caches of any release.
So the only way across is a resume from memory, in a history that began after S and shows a build of the record. Take a version that such a client holds on reaching S.

- Written after R: this history has sent it.
- Written up to both R and T: it is still live at S, so it was live at T, and is in both digests. The client got it from a build that was in the record between the last two removals. That one is still there, or its digest was equal.
- Written after T and up to R: nobody has compared it. The client does not select it, or it would have got 410.

Nothing here says which cache, process or request gave the client its objects, so crashed, paused and older caches and forwarded reads need no case of their own. They can only leave T early, which costs relists.
Without the note of the removal, which 0.7.0 does not write, or without a digest for one of its names, the kind relists as before.

The argument needs four more things.

- **A digest holds one build's bytes.** A history used to fetch from any kube-apiserver while it was between two. Now that server must name the same defaults. A name without gates gets no digest, and neither does a kind
  that can change at a plain restart: one with a conversion webhook, or services that take the primary IP family.
- **T lies above the kind's other floors,** or the digest would be that of an earlier definition.
- **JSON is equal if protobuf is,** unless a release has stopped writing some member as `null`. The table of those is used only to refuse.
- **Both builds select the same versions.** Otherwise a client could keep an object that only the old build selected, because the new one sends it no deletion. For versions that are live at T the digest shows that.
  A version that was replaced earlier is not compared. So a watch with a label or field selector crosses only where kube-apiserver selects by stored values: in the six kinds whose resumes rest on that anyway, in services, and in custom kinds.
