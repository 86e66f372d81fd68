# Packing each value by itself

No value is packed against another, and that stands. The fixed text that is called not built below [came later](fixed-bases.md).

## The problem

0.6.0 packed each value against a base, the start of an earlier value in its directory. So a value's held length told how much of that
base it repeated. Model testers [read another node's password](bugs/node_reads_others_object_by_metrics.md) that way, by
[any of several counts](bugs/node_reads_others_object_by_other_metrics.md), and [a deleted one](bugs/deleted_value_is_recovered.md) by `Scan`.

## The options

| Option | Drawback |
| --- | --- |
| Hide the counts | The length shows in answers, traffic and limits too |
| A base for each owner | Most keys have no owner, and a base still outlives its value |
| A fixed text of our own | It helps only the kinds that we foresee, and members of 0.6.0 must be taught it. Not built |
| **No base** | More memory |

We took the last. The packer can no longer take a base, and a held value has no field for one. The chooser of bases went, and so did
the code that sent only their used parts. A value is now packed if that saves anything, where it had to save a third, because a block
brings the outlines of packed values only.

## What 0.6.0 left

No format changes, since 0.6.0 already knew the empty base. A code that names another is unpacked and packed anew as it is read, from a
block or a feed. A member [keeps such codes in its history](bugs/upgrade_inflates_history.md), and shows them to nobody. Members still keep the replicated table of bases, because they must take or refuse an old member's
writes as it does. The leader empties those bases, up to ten a second, with the command that 0.6.0 used to replace them. Old segments and
snapshots keep their text until they are replaced.

We rolled three members, two caches and two edges from 0.6.0, one at a time, with long values written through every member after each
step. Every process returned every pod. A right and a wrong guess at a base gave `Scan` lengths of 1,723 and 1,630 before, and 1,630 twice after.

## What it costs

40,000 of the benchmark's pods, loaded once into one member and one cache. Memory is the growth of `RssAnon`, 8 s after the load. These
are single runs on a busy machine, of the released 0.6.0 and of a debug build, so times were not compared.

| | Live data, MB | Member, MiB | Cache, MiB | Log, MB |
| --- | --- | --- | --- | --- |
| Protobuf, 0.6.0 | 132 | 176 | 138 | 22 |
| Protobuf, no base | 132 | 205 | 199 | 25 |
| JSON, 0.6.0 | 207 | 181 | 136 | 21 |
| JSON, no base | 207 | 270 | 231 | 27 |

That is 0.8 to 2.5 KB more for each pod. The sizing rules stand, since they count full lengths. A history or a window that is limited by
its bytes holds fewer events.

## What is left

A batch of the log, a block of a snapshot or a copy, and a feed's large responses are still compressed as a whole, and so is a gzipped
list. Counts of bytes showed their sums, and [confirmed a guess](bugs/compressed_list_counts_confirm_guess.md). So only monitors and
callers that may read everything get those counts. Whoever can also watch the network still sees the lengths.
