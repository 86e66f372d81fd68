# Only the operator chooses between histories

**Result.** When two histories of one cluster meet, at least one of them pauses, and both keep their data until the operator runs
`tidemark resolve`. No clock is read. This supersedes rules 3, 4 and 6 of [the overrule](recovery.md#the-overrule), and the
caches' ranking of rival overrules in [trust](trust.md).

## The problem

An overrule founds a new history N on one member's log, and takes the silent members of the old history O for gone. They may only be cut
off, and go on confirming writes. The operator may then prefer either side. 0.5.0 guessed that wish:

| Guess | What broke it |
| --- | --- |
| A member whose last write is older than the overrule may give up its data | A clock that is corrected ([1](bugs/overrule_outlives_corrected_clock.md), [2](bugs/slow_clocks_hide_writes_since_overrule.md)) |
| A founder that comes back empty has given up its overrule | [A volume that was missing for one start](bugs/founder_started_once_without_its_disk.md) |
| Members remember that they saw it empty | A restart ([1](bugs/restarted_members_join_old_disk.md), [2](bugs/old_disk_stops_restarted_member.md)), or a second overrule ([1](bugs/old_disk_revives_repeated_overrule.md), [2](bugs/removed_second_founder_stops_the_store.md)) |
| Of two overrules, the one with a leader and more voters is meant | [Neither has a leader](bugs/two_restarted_overrules_wait_for_each_other.md) |

Five of these eight bugs lost confirmed writes. Each earlier patch had added a guess, and the next bug lay in that guess.

## The rule

Histories are *related* if they descend from one first boot or restore. A member listens to a peer of a related history if it lists that
peer as a member, or if the peer trusts its disk and so may be serving. Each member saves two things in its `member` file, and sends them in every report.

- **Rivals** are the other histories of which it has met a peer with data, except those that an overrule on its own side has ended. Members of one history share them.
- **Verdicts** say of a history whether the operator has kept or discarded it, and in which *round*. All related members share them. The
  higher round wins, and in one round "discarded" wins.

1. **A member pauses** while its own history is discarded, or one of its rivals is not. It refuses clients, and stays in Raft.
2. **`tidemark resolve --keep A --discard B`** asks every member that it can reach, and gives them both verdicts in a round above all that it has heard.
   It also *orders* each process of B that it reaches to join A. An order is never saved or passed on, and lapses if either verdict is reversed.
3. **A member gives up its data** only for a history that is not discarded, and only in one of these cases:
   - this process has the order;
   - its log is empty, and its history was ended or discarded;
   - an overrule ended its history on a log that reaches at least as far as its own, and as far as the last change of members that it knows. The operator must not have
     kept its history since that overrule.
4. **It fetches first.** It checks rule 3 again once the other state is whole on its disk, and then moves its own files to `aside-*`. In the last case that state must reach the overrule.
   It enters the other history as an empty disk does.
5. **An overrule ends the rivals of its member too,** since it takes whoever is silent for gone. It is refused while a member answers with data of a rival that is not discarded,
   and on a history that is. It records a position only for its member's own history, since positions of two logs do not compare. It cuts the records that it inherits down to its own log, which may be refilling.
6. **A cache** moves from A to B on one member's word if B's claim against A is higher than A's against B. A claim is the round in which the other was discarded. Having ended it by an
   overrule is the lowest claim. A member's word is an answer to a probe, which has passed a read barrier. Against a higher claim, a history needs every address.
7. **The kept history goes on above the discarded ones' revisions.** The command passes on the highest that it has seen, or the time in microseconds for a history that it cannot reach. Until
   that is compacted, members answer no read, and one of them skips a million revisions beyond both it and the time.

## The argument

**No confirmed write is given up unless the operator has named its history.** Take the cases of rule 3. The order names it. An empty log holds no write. In the third case,
let L be the member's last position and F the founder's, with L ≤ F. By Raft's election argument, a log that reaches L holds every committed entry of the member's log, whenever that
entry was committed: if the terms are equal, one log is a prefix of the other, and otherwise the leader of F's term was elected with every entry that an earlier leader has committed or still can.
The new history starts from the founder's whole log, and the fetched state reaches that far. So the member holds all of these writes afterwards too. The comparison is made
in the turn in which the member leaves Raft, so it covers whatever the member acknowledged during the fetch. A log that was cut short by damage understates L, but
the member then gives up nothing that it still has, and those that hold the rest pause.

**An old disk destroys nothing.** All that it can replay are rivals, verdicts and the record of an overrule. The first two can only pause a member that has data, or forbid it to move. The
third moves only logs that it contains. This is why the order is not a verdict: the operator may since have changed their mind, and B may have gone on for months.

**Two histories that meet do not both serve.** A member that serves trusts its disk, so each listens to the other, and they come to hold the same verdicts. If either history is
discarded, it pauses. Otherwise each is the other's rival unless it has ended the other. An overrule ends only histories that exist already, so that holds for at most one of the two.
The pause reaches the rest of that history with the next report. A member that starts hears those reports before it trusts its disk, so a restart or an emptied disk does not end a pause.

**No client mixes the two.** Rule 7 came last. I had assumed that the revisions of an overrule are so far ahead that its clients are told "too old" anyway. That fails with a low `--revision`, where both
sides issue the same numbers. And even by the clock, the store's revision would go back for those clients. The number is saved with the verdicts, so the skip also happens if the kept history serves only later.
Every history that hears the number may skip for it, so [the time keeps their skips apart](bugs/swapped_choice_repeats_the_skip.md).

**A pause gives no wrong answer.** A write that was sent to the leader before it ends as confirmed or unknown, and only unsent ones are refused. A paused leader counts no lease down, and starts each afresh afterwards.

**The operator's last word stands.** A verdict outranks every one that a member in reach knew. Two operators on two sides of a partition can use the same round. Then both
histories are discarded, both pause, and a third command settles it. If their rounds differ, the side with the lower one pauses and keeps its data.

**The kept history recovers by the usual rules.** A paused member has stayed in Raft, so a majority that ran serves again at once, even if the other side is switched off. A member that comes over counts as an empty
disk until it is refilled. If most voters come over, the kept history may lack writes that only they held, so it waits for an overrule.

## What no rule can do

([A later rule](orders.md) makes both runs wait for the operator, and so supersedes the first paragraph.)

**While every disk of N is missing, O's members may serve O.** Compare two runs. In both, members 2 and 3 of three are down, and all three then start, 1 with an empty directory. In the first, 1 was
overruled meanwhile and confirmed a write, and its volume is not mounted. In the second, 1 has simply lost its disk. Every running process has the same disk, flags and messages in both runs.
The second is one lost disk of three, after which the store must serve. So it serves in the first too. When the disk returns, O pauses and nothing has been set aside.
If any member of O had heard of N, O stays paused all along.

For the same reason O serves while it is cut off from N. An overrule is the operator's word that this is not so.

## Upgrading from 0.5.0

The record of an overrule has had the founder's last position since 0.5.0, so rule 3 applies to overrules in a cluster's past. An overrule by 0.4.0 has no record, so members with data pause for it.
A cluster whose members all keep one history has no rivals, whatever its past, and upgrades without a pause. If a listed member still runs on the data of a history that lost, the upgraded members pause for it.

A member of 0.5.0 drops rivals and verdicts, and follows its own rules. It finds no time in an overrule that an upgraded member has made or passed on, takes that for the year 1970, and so stops rather than give up a
longer log. Logs that hold the times of writes still open, as those are protobuf fields that are now skipped.

## Tests

`resolving.rs` in `crates/consensus/tests/cluster` has the scripted cases, and the file of that name in `crates/tidemark/tests/cluster/store` has the command, with disks that 0.5.0 wrote.
`bugs/scripts/upgrade_after_overrule.py` runs beside 0.5.0 itself.

In `random_operators.rs` the operator now also chooses at any moment, and reaches only some members. A machine must keep each write that it has confirmed and synced, across restarts and histories,
unless the operator has emptied it or ordered it to join. A fourth kind of run overrules a minority, keeps either side, makes clocks jump, and puts back disks from any earlier history.
Seeds 0 to 399 of both kinds pass. With the comparison of logs taken out, 16 and 40 of the first 40 fail. Seeds 91 and 153 first failed through no fault of the store: two of three disks were blank, and the
test's operator did not run the overrule that the members asked for. It does now.

A review of the rule by another model found two gaps before the code landed. A member that is overruled while it refills would have vouched for all of an earlier log. And a member of a kept history would have
joined a later overrule of the discarded one, which inherits its record. Rules 3 and 5 now exclude both.

**Suspected, and not found:** that two choices between two probes leave a cache on the lost history. Members send all their verdicts in each answer, so a cache needs to have seen none of the earlier ones.
Two tests in `resolving.rs` freeze caches across both commands: a choice and its reversal, both ways and with a cache on each side, and two choices among three histories. Every cache followed the last choice that concerned its history.
If every member that heard the first of those two is lost, the kept history has no verdict on the cache's. That is the case of two overrules with no choice: the cache refuses consistent reads, and names the `resolve` that moves it.

## Options

| Option | Why not |
| --- | --- |
| Better clocks, or counters in their place | Nothing orders events on two sides of a partition. And "before the overrule" does not show that the operator still wants the overrule |
| Members that were declared gone never return, as in TiKV, CockroachDB and etcd | The old majority then goes on as a cluster of its own, and nobody is told |
| Every lost disk needs a command, as in TigerBeetle | It would close the gap above, and make the commonest fault wait for a person |
| An id for each directory, as in Kafka | It tells a new disk from an old one, but would again take emptying for giving up |
| A pause leaves Raft | Tried in a prototype. After `resolve` the members had to prove their disks again, and stayed down while the founder was off |
| Only the processes that answered the overrule join unasked | The prototype's rule. The comparison of logs is the whole proof, so it only made members that were down wait for a command, and it needed a new field |
| A cache moves to a rival overrule with a higher revision, once its own is silent | 0.5.0's rule. That revision comes from a clock, and the silent side may be the one that is wanted |
| A plain set of discarded histories | The prototype's rule. An operator who changed their mind left both histories discarded for good |

**The cost** is one command for a member that returns with a longer log than the founder had, even if the rest was never confirmed. An operator who gives up an overrule by emptying its
member, and does not run `resolve`, risks a pause if a copy of that disk ever starts. Keeping the history with the lower revision makes every client list again.
