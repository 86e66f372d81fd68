# Encoding a feed once

**Problem.** With 44 caches and 50,000 writes a second, each feed carried only about 33,000 revisions a second, and the caches fell
behind for good. Each member's three serving threads were busy unpacking, encoding and compressing the same events for fifteen feeds.

| Option | Drawback |
| --- | --- |
| More serving threads | The work still grows with the caches, and more threads slow writes down |
| A new call that broadcasts blocks to caches | A second feed protocol, and nothing for older caches |
| **Keep finished responses, named by the revision that they follow** | Watches must cut their batches alike |

Only the last was built. Nothing tells the watches where to cut. One that finds no batch at its position reads only as far as the next
batch that exists, and shares from there. A watch that shares is faster than one that encodes, so stragglers gather behind each other.

One member with 19 caches, offered 10,000 writes a second of 1.3 KB, on a shared machine at a load average of about 100. Two alternating
runs each. The member's time includes the writes themselves.

| | Writes a second | Member's CPU for each, µs |
| --- | --- | --- |
| Each feed apart | 8,936; 7,972 | 204; 197 |
| Shared | 8,850; 9,976 | 142; 145 |

1.02 million events left in 1,720 encoded batches, and compression fell to a few percent of the member's profile. These runs kept batches
for 5 s and up to 64 MiB. That was raised afterwards, to cover ten seconds at the 11 MB/s of a full-size feed.
