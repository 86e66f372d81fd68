# Protobuf, stored and served

## The problem

A default kube-apiserver stores protobuf, and we could not read it. Go clients ask for protobuf, and we sent them JSON:
one informer of 40,000 pods needed 7.6 to 8.4 s with us and 1.3 to 1.7 s with kube-apiserver, nearly all of it its own decoding.

Times below are for one core and the simulator's pods (5.0 KB as JSON, 3.2 KB as protobuf), from
`cargo run --release -p tidemark-kube --example timings`, on a shared and heavily loaded machine.

| µs a pod | Stored as JSON | Stored as protobuf |
| --- | --- | --- |
| Decode, with the value in the processor's cache | 2.2 | 1.0 |
| Decode, from memory | 2.7 to 3.0 | 1.0 to 2.2 |
| Write an event in the stored encoding, before the value is packed | 0.3 | 0.2 |
| Convert and pack, once | 15 | 16 |
| Write an event from the packed conversion | 0.8 | 1.1 |

## Where the types come from

| Option | Why not |
| --- | --- |
| Generated structs (k8s-pb, k8s-openapi) | Neither has both encodings, and typed decoding drops the fields that it does not know |
| Descriptors at run time (prost-reflect) | Protobuf's standard JSON mapping is not Kubernetes', and `.proto` files do not say what JSON omits or inlines |
| **A table generated from the Go types** | |

The table is 3,500 lines of text for 103 versions of kinds, parsed at first use. Bookmarks, errors and a list's metadata are written as
JSON and converted, so they needed no protobuf code of their own, and a bookmark's zero spec comes out as Go writes it.

## How much to check when a value arrives

Labels and fields need only the top two levels of an object: one field can be read in 0.12 µs. But stored bytes are spliced
into lists, and damage deep in one object would make a client's decoder fail on the whole list, with no key named. Checking at
first use would make a list unpack every value before its first byte. So every nested message is walked on arrival, which is
most of the 1.0 µs.

The function that read one field alone (in 70d184c) was meant for the store's index by owner. That index must also find the
values that cannot be decoded, so it decodes in full, and the function was removed.

A fast path for fields with a one-byte tag and length changed nothing (0.95 to 1.12 µs before, 1.03 to 1.05 after), and was not
kept. The walk waits for each length before it can find the next field.

## Keeping conversions

Superseded by [relist-once](relist-once.md): a conversion is now kept only for its third answer.

A protobuf list begins with its length, so a JSON object must have been converted before the list starts.

| Option | Cost |
| --- | --- |
| Convert on arrival (not built) | A fill would decode 6 times slower, even if no client ever asks |
| Keep only the length, and convert again to send (not built) | Twice the work for one reader, and again for every watcher of an event |
| **Keep the converted value with its record, packed** | Memory: 200,000 pods took a cache from 0.8 to 1.45 GB. Packing is about half of the 15 µs |

The first list of 200,000 pods in the other encoding costs 6 core-seconds, and 0.4 to 1.0 s to its first byte. Later ones cost
what a list in the stored encoding does. With no conversion to do, adding up the length takes 7 to 13 ms and reads no value.

## An object that does not convert

Go drops unknown fields silently. We may not, since the client may be newer than our table. A list finds out before its first
byte, and answers in the stored encoding if the client takes it. A watch has already named its encoding. Ending it with a 500
would make a list-then-watch informer list again on every such event, for ever. So it ends with a 429, after which client-go
resumes, and the collection remembers that object weakly: while it is in memory, new watches begin in the other encoding.

## What the checks found

`compat/schema` fills every kind at five densities and compares gets, lists and watches with Go's codecs. In 300 objects of each
kind it found one fault: an empty `ExtraValue` is `[]`, not `null`. We had also assumed that no kind contains itself; one does.

Go's codecs are not the whole of kube-apiserver, though. Comparing with real servers found three more:

- A new job is stored with no labels, and gets its template's on every read. A label selector missed it.
- A CSINode written by 1.34 gained `"status":{}`, a field that only 1.37 has. Go writes every value field that it knows, so one
  that is absent from the wire is now left out of JSON.
- List items name no kind, and lists of custom resources always have `continue`.

The `protobuf`, `object` and `request` fuzz targets ran for four minutes each (3.3, 7.2 and 5.0 million inputs) with no fault.

## The rules in 0.6.0

An object is converted when a client needs it. Readers share a collection's latest 128 MiB of results. An object that has
had to be converted for three answers is kept in both encodings, packed, until it changes. So a cache whose readers keep listing in both
needs up to twice the memory for values. Tables do not count among the three.

If an object does not convert in a watch that is under way, the watch ends with a 429, and its client resumes. New watches of that collection use the stored encoding until the object has left the cache.
