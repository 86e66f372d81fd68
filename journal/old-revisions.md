# Watches and pages from before the window

## An idle collection

A client without bookmarks that watched an unchanged collection got 410 after a minute, because other collections' writes had moved the
window (kubernetes#6489). The cache now notes, as it trims the window, the last trimmed event of each collection. A watch from at or
after that event has missed nothing outside the window, so it starts inside it.

We first meant to note each collection's last change as events arrive. Doing it at the trim costs nothing on the path of an event, and
also resumes a collection that was idle for an hour and changed a second ago. A restarted cache knows only the time that it has seen:
its state shows when each object was last written, but not what was deleted.

## Late pages

The next page of a list got 410 after a pause of 90 s, although the store keeps ten minutes. Neither option below was measured.

| Option | By reasoning |
| --- | --- |
| Keep each first page's snapshot for minutes | No load on the store. But after a pause the connection is gone, and with three caches the balancer brings two pages of three to a cache that kept nothing. Every paged list would also pin memory, late or not |
| **Fetch the rest of the list from the store, once for all its readers** | Works on any cache, and costs nothing until a page is late. It can cost the store as much as the rest of the collection |

The fetch is bounded in three ways. One runs at a time, and is followed by a rest four times as long. Versions that the cache still holds are
shared, and the others must fit the window's limit. A revision that turned out to be compacted is remembered, so a fleet of expired
tokens costs one request.

## What a quiet key proves, and to whom

A key's own revision said that it had been quiet since. But a restore, an import and an overrule keep those revisions, so it now counts only from
where the source began to follow this history (44baca4). We could have stored each history's first revision instead. That would change the format, only to resume
a watch without bookmarks from before a member's restart and its compaction.

Whether a revision is too old also told a node about other nodes' pods, in four ways: the slice of one name, the last change of the whole collection, topics
that shared a slot, and the revision at which a watch said that it began. Hiding the number in the 410 would not do, since a client can search for it.
So a read by owner now goes by that owner's slice, index and last change alone (3ff3b68). The test runs two clusters that differ only in another node's writes,
and compares all that the first node is told. In front of kube-apiserver a kind's last change still counts, as it does in kube-apiserver.
