# Which Raft library, and how much of it

## The problem

The store needs Raft from a library, and three things that no library offers: recovery from a disk
that may be old ([recovery.md](recovery.md)), a whole cluster that replays from a seed on one thread,
and read barriers cheap enough to stand behind every consistent read.

## Options

I read raft-rs 0.7.0 and the log of its later commits. I did not build on openraft, and did not
measure one against the other: the choice turned on control, not speed.

| | openraft 0.10 | raft-rs 0.7.0 |
|---|---|---|
| Shape | Owns its tasks and timers; calls our storage and network | A value that takes messages and ticks |
| A follower that forgot its log | Never catches up, unless an option that can lose writes is on | Panics, but its match index is a public field that we can reset |
| Holding back one vote or one acknowledgement | Around its RPC handlers | A `match` before `step` |
| Seeded replay | Through its runtime trait | Its one random draw can be made irrelevant |
| Age | Months | Released in 2023; fixes since then are unreleased |

raft-rs won, because recovery must see and filter every message and edit the leader's progress.

## What we use

`raft::Raft` does elections, log matching, commit and flow control. We skip `RawNode`, for one reason:
it hands out committed entries only once the local disk has them. A follower's reads would then wait
for its own fsync, and a leader with a stalled disk would stop the cluster. A committed entry is on a
majority of disks already, so the engine applies it at once.

| Weakness in 0.7.0 | What the engine does |
|---|---|
| Election timeouts come from `thread_rng` | Sets them out of reach, and starts campaigns from its own seeded timer |
| A campaign reads every unapplied entry at once (paged upstream, unreleased) | Hands entries to the applier in the turn they commit, so there are none |
| A late rejection can leave the next index at or below the match index (fixed upstream, unreleased) | Raises it after each response |
| Committing through vote messages reads the log synchronously | Leaves `commit_term` off the wire |
| A late pre-vote grant counts toward a later campaign | Drops grants for any other term |
| A new leader asserts that its log is synced | Campaigns only with no write outstanding |
| ReadIndex is dropped silently before the leader's first commit, and takes a follower two round trips | Has its own, below |
| Its build runs a `protoc` binary bundled for six platforms, not Apple silicon | `crates/consensus/protobuf-build` replaces that build dependency with a parser in Rust |

## Read barriers

The library's follower asks the leader, which asks everyone, then answers. Ours asks directly: "are you
still in term t?", with the leader adding its commit index. The asker counts itself, so with three
members a follower needs one round trip, to the leader. Round numbers are never reused, a barrier
counts only rounds sent after it arrived, and answers from another term or list of members are
discarded. Up to four rounds overlap, so a newcomer does not wait out the round in flight.

## Proposals

An entry is offered to the leader of one term only. When an entry of a later term commits, whatever
has not appeared never will, so the proposer sends it again. A client of a surviving member sees a
failover as one slow write, not as an error with an unknown outcome.
