# One history structure for the store and the cache

## The problem

Both servers need the current keys, every state in a recent window, and watchers that cost nothing
when slow. The etcd front end is to be written once, so it needs one shape to read from.

## Options

**Per-key version chains**, as etcd has. Reading the past is direct, but tombstones stay in the map,
compaction has to visit keys, and readers share mutable chains with the writer.

**A persistent map plus an event log in which each event holds the version it replaced.** The past
is the present with events undone. Trimming is dropping the log's front. Readers never lock. We chose
this. A checkpoint every 4,096 events bounds the undoing, and the last 64 rewound states are kept for
paging.

**Which map.** imbl's `OrdMap` was the planned one. It has no rank and no bulk load. A refill arrives
sorted, and 400,000 inserts at the 1.1 to 1.6 µs measured for it before the project began would be
half a second on one core, a third of the whole budget for time to fresh. Rank gives etcd's `count`,
`remainingItemCount`, even splits of a refill and the choice between index and scan, all in
O(log n). So `Tree` is our own: a counted B-tree addressed by position, about 250 lines, which also
serves as the log and the index. We did not build the imbl version.

## Indexes hold keys, not versions

The first sketch had index entries point at versions, which saves a lookup for each object read. But
then every write rewrites one entry for each of the object's labels, and every checkpoint pins those
copies: on paper 43 MB a checkpoint, 1.9 GB for a minute's window. With keys, a write that changes no
label touches no index, and only the primary tree is checkpointed. A read at a past revision takes the
head's index plus the keys of later events on that topic.

## Finding a watcher's events

A watcher subscribes to one topic (a key, a directory, a label or a field). The writer marks the
first and last unread revision in each subscriber's mailbox. Without that mark an idle watcher's
position would fall behind the window, and its next event would wrongly be "too old". Inside the
marked span, a 256-bit Bloom filter stored with each event lets the scan skip other topics without
reading the objects.
