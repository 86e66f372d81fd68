# Converting protobuf to JSON once

**Result.** A large list in JSON of stored protobuf spends 12.5 µs on converting a real pod, where 0.7.0 spent 49. Of that, 5.1 µs come before the first byte, where 24.6 did, and a later list repeats none of those.

## The problem

Kubernetes stores protobuf, and kubectl and every client outside Go read JSON. An object that does not convert fails its list, or [changes the list's encoding](protobuf.md#an-object-that-does-not-convert), and
both are possible only before the first byte. So a list converted every object first. Only 128 MiB of results are kept, so a list of over 14,000 real pods converted every object again to send it.
Each conversion also decoded its own output, to find where the revision goes.

## What each change gains

`crates/kube/examples/timings.rs` on the 60 ready pods of the recorded workloads, 6,568 bytes in protobuf and 9,497 in JSON. Each figure is the best of 15 passes on one core of a busy machine, with unpacked values in the processor's cache.

| µs for each pod | Before the first byte | In all, in a large list | One conversion, as for an event |
| --- | --- | --- | --- |
| 0.7.0 | 24.6 | 49, which is two conversions | 24.6 |
| The writer notes the metadata and the revision, and nothing decodes its output | 14.5 | 29, likewise | 14.5 |
| That, and a list of over 4,096 objects only proves that they convert | 5.1 | 12.5 | 14.5 |

The proof (`protobuf/convertible.rs`) is one walk that writes nothing. It accepts what Go's encoder writes, and any other object is converted in full to find out, so no answer has changed its status.
It checks the JSON inside managed fields, which the conversion then only copies. The result is not kept, which also spares an allocation and a copy into cold memory. So proof and conversion together cost less than one kept conversion.

The fuzzer's model asserts that both ways give the same bytes or the same error, and `compat/schema` compares the new way with Go's codecs for every kind.

## Options not taken

| Option | Why not |
| --- | --- |
| Prove it when a value is decoded, and put a bit in the outline | The first byte would come at once. But each write and each copy from etcd would pay about 2 µs for managed fields, even where nobody reads JSON, and the bit would depend on the member's release |
| Begin the list at once, and break it off at an object that does not convert | In front of a newer kube-apiserver that is an ordinary object, and kubectl would fail where it now gets an answer |
| The same for small lists, pages and tables | They are written on one core. Converting first spreads that work over the others |

One output has changed. A protobuf value that names a label twice, which no encoder writes, now has it twice in JSON, as it always had an annotation. Decoders take the last in both encodings.
