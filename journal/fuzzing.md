# Fuzzing our own parsers

**Result.** Each of 25 targets ran for about three minutes on one core, at 8de832cf or a few commits later. Only the X.509 verifier had
[faults](bugs/malformed_certificate_read_in_part.md), and no server code panicked. These were short runs with no sanitizer, so they show little about deep states.
[A second round](#before-the-release-of-060) on the code that had changed since found nothing.

## The problem

The HTTP/2 server, HPACK and the X.509 verifier are our own, and read what any stranger sends. None had a fuzz target.

## What judges an input

A target that only waits for a panic finds little in safe Rust, so most also check a property.

| Target | Property | Inputs in the last run |
| --- | --- | --- |
| `x509` | Go's `crypto/x509` gives the same verdict | 656,000 |
| `hpack` | An independent library decodes the same fields | 384,000 |
| `http2` | The server's frames are well-formed and within the client's windows, and it neither hangs nor outlives its client | 387,000 |
| `passed_watch`, `relay` | The result does not depend on how the bytes are cut | 2.7 million, 1.6 million |
| `outline`, `feed`, `record`, `command` | What is written reads back the same | 55,000 to 1.6 million |

Random bytes never pass a signature check. So `x509` takes a description of a chain, damages any part of it, and signs it afterwards. Its first difference from Go came after about 2,000 inputs.

## Before the release of 0.6.0

One parser had been missed: the reader of kube-apiserver's lists and watches, which is a cache's only source in a managed cluster. Its target, `apiserver_wire`,
demands the same objects however the bytes are cut. It and the targets whose code had changed ran for three minutes each at 4e810ead, from empty corpora, on a very busy machine.

| Inputs | Targets |
| --- | --- |
| 1.3 to 14 million | `block`, `catalog`, `load_report`, `record`, `request` |
| 300,000 to 530,000 | `apiserver_wire`, `crd`, `feed`, `http2`, `write` |
| 10,000 to 71,000 | `backup`, `command`, `crd_strings`, `grpc`, `log`, `snapshot` |

`load_report`, `request`, `selector` and the new `shard_selector` ran for two more minutes at 0be4966f, after the last changes to their code.

## What is weak

- `grpc` starts two members for each input, and tried only 12,000 in its last run.
- `crd` and `crd_strings` are not compared with Go's regular expressions or formats.
- Readers that serde derives have no target, such as those of FlowSchemas and of the caches' notes in etcd. Nor have the few that only split
  a line: the `--denied` file, the note of where to cut a copy, and the headers that name a flow, a writer or a timeline.

One failure was the target's own: a backup with a forged checksum can say that the store is read-only, and the check then expected a write to succeed.
