# Decoding and writing out objects

## The problem

A restarted cache must learn the labels and node of 400,000 pods before it can answer anyone, and
must know that each value is valid JSON, since one bad value spliced into a stream breaks it for the
reader. Then every object goes out with a `resourceVersion` that is not in the stored bytes.

## Options for decoding

Microseconds an object on one core of a shared 2.6 GHz Xeon, portable release build, mimalloc.
Each figure is the best of 15 passes over 4,000 objects; ranges span three alternating runs. Pods
come from the simulator's generator. The harness was a throwaway loop around `decode`.

| | Pod, 5.0 KB | With managedFields, 6.2 KB | Indented, 8.0 KB | Lease, 300 B | One string, 20 KB |
|---|---|---|---|---|---|
| serde_json, borrowed structs | 3.8–3.9 | 5.2–5.4 | 6.0–6.1 | 0.32–0.34 | 5.0–5.1 |
| sonic-rs, the same structs | 3.5–3.8 | 4.9–5.1 | 7.9–8.0 | 0.33–0.34 | 3.1–3.3 |
| Own scanner, byte by byte | 5.7–5.9 | 7.2–7.4 | 9.0–9.2 | 0.44–0.46 | 14.2–14.6 |
| Own, 8 bytes in a register | 3.4–3.5 | 5.1–5.3 | 6.6–6.9 | 0.35–0.36 | 5.3–5.5 |
| **Own, 16 bytes (SSE2)** | 3.3–3.4 | 5.3–5.4 | 6.2–6.3 | 0.32–0.33 | 3.6–3.8 |
| Own, bitmap of string ends first | 3.0–3.3 | 4.8–5.0 | 6.2–6.7 | 0.33–0.34 | 4.7–5.8 |

The library rows do less than ours: they fill a fixed struct, and neither find the offsets for
splicing nor pack the labels. Ours is the whole of `decode`.

The bitmap version is commit 5549518, removed in d576f09: its gain on pods overlaps the noise, and it
loses on long strings. Two more tries, each measured once: 32 bytes a step was slower than 16 (3.35
against 3.07), and a special loop for runs of string members changed nothing (3.26 against 3.18).

## Choice

The 16-byte scanner. Speed did not decide it: the guess was that SIMD would halve serde_json's time,
and it saves about 13%. A pod is several hundred short strings, so the cost is per token, not per
byte: the first SSE2 version took 3.5, and inlining the member loop gained more (3.1) than widening
from 8 to 16 bytes had (3.7 to 3.5). What decided it is that one pass gives offsets, takes field
paths from a file at run time, and sees repeated members.

At 3.3 µs, Tidewater costs a cache 1.3 core-seconds of decoding, which divides over cores. The next
step would be to check the grammar on bitmaps with no branch per token. It was built later:
see [hot paths](hot-paths.md).

## What is kept

64 bytes inline and one allocation (142 bytes for a pod) holding copies of the fields and the sorted
labels. Offsets into the value would be smaller, but a label scan would then touch every value.
Testing `shard!=4` takes 0.04 µs an object.

## Writing out

An event is three copies around the revision: 0.21–0.27 µs a pod, where one plain copy takes
0.19–0.21. Valid JSON has line breaks only between tokens, so an indented value is squeezed with a
search for them and no parsing: 4 µs for 8 KB. A table row parses the object again (18 µs); only
kubectl asks for those.

An object that repeats a member we read is rewritten once with only the last, and that copy is served.
Go merges repeated members where most parsers keep the last, so the stored bytes could show a client
other labels than the ones it was selected by.

## How it is checked

Generated and damaged JSON is compared with `serde_json::Value`, and selectors with plain maps. Of six
bugs planted in the scanner, the splicing and the selectors, these models caught five. The sixth, a
slash in a namespace narrowing the key range, needed a name with a slash, which the model now has.
Two minutes of each target in `fuzz/` (one for the log) found no fault.
