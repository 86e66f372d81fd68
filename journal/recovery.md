# Recovering from a disk that may be old

## The problem

Raft is safe only if no member forgets a vote or an acknowledgement. A member restored from a copy
of its disk has forgotten both, and nothing on the disk says so. With plain Raft: A and B
acknowledge a write while C is away; A dies; B returns with a copy from before the write; B and C
elect a leader and the write is gone.

So **every** start is treated as a possible loss of memory. The code is `recovery.rs` (the rules),
`engine/peers.rs` (incarnations) and `engine/election.rs` (what a recovering member may do), in
`crates/consensus/src`.

## Options

| Option | Why not |
|---|---|
| Rejoin under a new id, as a learner | Handles an empty disk only. An old one is not noticed. |
| Peers remember each member's last acknowledged index | The peer that remembers is A, which is dead. |
| A counter outside the data directory (shared memory, boot id) | Fails when the directory moves between machines, and is state nobody knows to back up. |
| Leases: "A heard B 100 ms ago, so B voted for nobody" | Trusts clocks. |
| **Poll the others at every start** | Chosen. Costs availability with two of three down. |

## Model

A member is *forgetful* from the moment its disk is replaced by an old or empty one until it is
*trusted* again. At any time fewer than half of the voters are forgetful, so one of four and
none of two. Each start is an *incarnation*
with a random number. A member is in one of three states:

1. **Waiting.** Takes no part in Raft.
2. **Bounded** by a term T and a log position P, which cover all that its earlier incarnations
   promised. It votes only in terms above T and only for logs that reach P, follows only leaders of
   term T or later, does not campaign, and confirms no read.
3. **Trusted**, once its own synced log reaches P. It serves clients once it has also applied P and
   an entry of the current term.

A bounded member acts exactly as one whose disk holds term T, a spent vote, and a log ending at P.
That is why Raft's own proof carries over, provided T and P really are bounds. It may vote before
it holds the log because otherwise nobody could be elected after a power loss of all members, whose
logs differ by a few entries. Its acknowledgements count only for entries that it has synced in this
incarnation, together with everything before them.

## Messages of earlier incarnations

The *receiver* opens each stream, one at a time, and the first frame names the sender's incarnation.
So a member hears a peer's incarnations in the order in which they lived, without their numbers
being ordered. When the number changes it drops the old stream, sets the peer's match index to zero,
and discards what it had queued for the peer. It sends a peer nothing until the incarnation that
subscribed is the one it hears. Reports list the incarnations their sender has switched to.

The first version forgot the queue. Seed 22 of the fault test had a heartbeat, built from the old
match index earlier in the same turn, tell an empty member to commit entry 980.

## Rule 1: all voters answer

T is the greatest term and P the greatest last position in the reports.

- *Votes.* If an earlier incarnation's vote elected someone in term t, a majority synced t, and one
  of them is not forgetful, so T ≥ t. If the candidate is still collecting, it reports t itself and
  has stopped listening to the earlier incarnation. If it restarted, its candidacy is over.
- *Entries.* An entry committed with an earlier incarnation's help is on a majority, so on a member
  that is not forgetful. By Raft's election argument any log that reaches that member's last position
  holds the entry. If it is not committed yet, the leader that holds the acknowledgement reports the
  entry itself.
- *The gap between these.* Z reports; then Z receives entry e; leader L commits e with Z and the
  earlier incarnation's acknowledgement; L crashes, loses e, restarts and reports. No report holds e.
  Hence a report counts only if its sender had already seen the incarnation of every untrusted
  responder. Z must report again after L's restart, and then shows e.
- *Removed members.* They are not asked, yet one may hold the earlier incarnation's vote, and win with
  that of a responder that has not heard of the removal. Hence a report counts only if its sender knows
  the membership (the committed list of members). Its next report then stops the removed one. A member
  without a leader takes a newer membership from a report, or this could wait for ever.

Empty disks, unlike old ones, are known. If a majority is empty while a history exists, the
assumption is known to be broken, and the members wait for the operator. So they do if no log reaches
the membership's index. A member that sets a
damaged log aside keeps its `member` file for this reason: three damaged disks must not look like a
first boot.

## Rule 2: a trusted majority answers, and someone is absent

This needs four or more voters, or three of which one does not know the membership yet. The obvious rule, the same maxima over the majority, is **wrong**.
The absent X may hold the earlier incarnation's vote for a term that no responder has seen. X then
gains one more vote and leads, while the old leader, the recovered member and one other go on
committing. My first fix was to abstain in that term. That is not enough, because a vote is also a
promise to reject older leaders.

Let T\* be the greatest reported term. The member takes T = T\* + 1 and P = the first entry of term T.

- Nobody stands for term t until a majority has synced term t − 1. The library does not promise that,
  so a member adopts the candidate's current term before it grants a pre-vote, and late grants from
  earlier campaigns are dropped. A leader that hands over, or renews its term, was elected by a
  majority in t − 1.
- So any term that an earlier incarnation voted in is at most T\* + 1: the majority at t − 1 existed
  before the poll, and includes a trusted responder.
- No earlier incarnation acknowledged anything to a leader of term T or later. That leader's voters
  include a responder, which voted after it reported.
- A leader of term T or later is elected without this incarnation, so by Raft's argument its log holds
  everything that any older leader has committed or still can.

The current leader sees the member's need in its report and has itself elected again, which costs
two rounds of syncs. The member first waits one election timeout for the absentee, so an ordinary
restart causes no election. Sending every member's incarnation with every message would avoid that
election, but needs the numbers to be ordered: a second protocol, for five members with two down.

## Rule 3: a shutdown notice

With one of three dead, restarting a second stops the store. Can the survivor A vouch for B alone?

Not after a crash. A cannot tell "B crashed" from "B was cut off from me, elected C, committed a
write, then came back with an old disk", and a refused connection does not prove C dead. I also
considered having B pledge to ignore C until A releases it. That blocks B and C when A dies and C was
only partitioned, which plain Raft survives.

After a clean stop of a **voter** it can. B's last act is to tell **one** witness its term and synced position.
The witness hands that to the first new incarnation of B that it sees, and to no other. With at most
three voters every recovery of B needs the witness's report, so no incarnation can have acted in
between. The shutdown notice lives in the witness's memory only, and is void if the members have changed
since B sent it, or a change is pending. A learner says none, since it can recover without any given voter. Two witnesses would be unsafe: the second would vouch again after the first
had been used.

So SIGTERM and restart works with a member dead, even if the disk is emptied in between. After a
crash the member waits, and says for whom.

## Changing members

An old disk also holds an old list of members. A recovering member takes on the newest committed list
in any report, and the rule must hold for that list and for every later one in any responder's log. If
a later list was committed, a member that is not forgetful holds it, and so reports it.

(Since 0.6.0 [a lone store never grows](lone-stores.md), which supersedes the unprovable case of this paragraph.)
A sole voter has nobody to ask, so it waits for its learners, whom it may since have promoted. One case
is **not provable**: a disk from the time when the cluster had one member and no learner (or an empty
disk with a command line that lists one member), started while all later members are unreachable. It
waits until they [must have dialled it](bugs/former_sole_voter_serves_alone.md), then goes on alone. Listing the new members in `--members`
closes the empty-disk half of that. The same goes for any disk from before the end of a time as sole
voter, if all that it reaches are former members and learners that missed what came next. With two or
more voters, every change leaves a witness among the previous ones. With one, that chain breaks.

A removed member leaves Raft at once but goes on reporting, until a majority of the new voters has
written the membership to its `member` file. A log holds the entry but need not show that it is committed,
and members in that state wait for the removed one.

A leader appends no writes behind the pending removal of a voter. Otherwise the leaving voter could
help to commit them, and a member that stays could hold the removal without them.

A learner is sent only committed entries. At first it was sent them as early as a voter, before the
leader had synced them, so after a power loss it could hold the longest log. P was then beyond every
member that may campaign, and all waited for ever (4 of 3,000 seeds of the [simulation](simulation.md)).
Leaving learners out of P would be unsafe, since one may have been promoted without the others' disks
showing it.

A member that was removed and added again under its name and URL takes the new id, and its data counts
as an old disk of that id. My first version set the data aside and replayed the log from its start, into
a state machine that was not empty. Seed 3180 showed every entry applied twice.

### Growing past what old disks know

"A member that is not forgetful holds it" counts by the old list. A change is committed by a majority of the voters before it, which is two of three. Once there are five voters, both of those may be
forgetful, and then [all three disks agree on a list that has long been replaced](bugs/disks_from_suspension_lose_writes.md). What is needed is this: of the voters of each earlier list, more must know of a later list than may be forgetful today.

| Option, each judged by reasoning | Verdict |
|---|---|
| Refuse a second suspension | Leaves growth from three members to five as it is |
| Recovery waits for joining members | A suspension would no longer let the others restart, which is its purpose |
| Every promotion waits for every voter | With two of five dead, the first replacement would never get its vote, although that is safe |
| The leader remembers who has logged what | A new leader knows nothing of a dead voter, and would have to wait for it |
| **The membership lists the voters that have yet to log a promotion that raised the majority** | Chosen |

The allowance grows only with a promotion to an odd number of voters. That promotion waits until the list, `uninformed`, is empty. The leader strikes out each voter as it acknowledges, so the list normally lasts for one tick.
Then all voters of the smaller lists know of a later one. A list whose majority is as large as today's needs no help, since that majority alone exceeds the allowance.

That leaves lists whose voters can *all* be forgetful: two voters, in a cluster that has five by now.

- If that list already has five members, as after an overrule, recovery can tell. Unless a voter is trusted, it waits until a majority of the members has answered, joining ones included. The price is that two survivors of five, if they crash together
  before the rest are replaced or removed, need a third member, which may be empty. The same goes for the two that are left after three suspensions.
- If it has fewer, the cluster has grown since. **No protocol can mend that,** short of forbidding growth. Two members that start from copies, and reach nobody else, see exactly what they would have seen after a power cut at the time of those copies,
  when they had to serve. The same goes for disks of removed members. The manual says to delete such copies.

0.8.0 ignores the new field and drops it, so the files keep format 7, and the rule holds once all members are upgraded.

## Two processes of one member

The rules above take an earlier incarnation for dead. One that only hung can wake up, still trusted, and a member that
dials it counts it. So incarnations are ordered after all, by a *generation* (`engine/generations.rs`).

1. A process whose poll has concluded claims a generation above every one of its id that it has heard of, and above its clock.
2. Every report lists the highest generation known of each member. Nobody counts a process of a lower one, and a process that
   learns of a higher one of its own id becomes a new, waiting incarnation.
3. The poll must then conclude again, from reports that list the claim. Only that bound is used.

Take any majority that includes the old process. It also includes a responder R of the second poll, and somebody X counts it,
as candidate, leader or reader. If X is a responder, it has dropped the old process. Otherwise R's stream to X is in order, so
X either hears of the claim before R's message, and drops the old process, or R sent that message before it reported, and the
bound covers it as it would if the old process had died. A member that restarts learns the generations from its own poll, whose
responders overlap those of the claim.

The first poll is there for availability. If every start claimed, a retired machine that only one member dials would oust the
real one, again and again. Each member saves the generations in its `member` file as it learns them. It does not wait for that, or one
stalled disk would keep every other member from starting. So a claim is forgotten only if all who know it lose power within that one sync. A process of 0.4.0 has no generation, and is not shut out.

## Empty disks

- **An empty disk stays blank until its member is trusted.** The `member` file says so before the member takes a term or an
  entry. It used to stop counting as soon as it had a term, so a second loss during a refill went unnoticed.
- **Trust from a first boot holds only among those founders.** A member that hears of an existing cluster with other voters polls
  again, and gives up whatever it has logged.
- **A restored cluster takes no clients** until a majority of its voters is as large as a majority of all its members: two
  voters of three, four of five. An overrule serves at once, since there the others are known to be missing.

## The overrule

It founds a new history on one member's whole log, uncommitted entries included, since a dead leader
may have acknowledged them. That member is the only voter until the others have fetched its state. The
alternative, letting the waiting members simply go on under the old identity, would let a returning
member hold different entries at the same term and index, and clients hold revisions that now mean
something else.

The operator accepts one loss: writes from before the command, on members that do not answer. These rules keep it to that
(`engine/overrule.rs` and `engine/resolve.rs`).

1. **It asks first:** every member, every recently removed one, and every name in `--members`. Only one that gives no answer is
   gone. One that loads, has a leader, holds a longer log or holds another overrule's data refuses it. A member marks itself as
   asking before it asks, and shows that mark, so of two that reach each other at least one is refused.
2. **It is one record of the founder's log,** and until that record is written the disk is an ordinary disk of the old history.
   [Below](#an-overrule-is-one-record) is the argument.
3. **The new membership records where the founder's log ended.** A member whose log reaches no further joins.
4. **Any other member pauses until the operator has chosen.** [Its own entry](choosing-a-history.md) has the argument, and the guesses from clocks and empty disks that it replaced.
5. **Data is set aside only once its replacement is whole on the same disk.** A peer with no data ends nothing, and an overrule
   also ends the histories of such peers.
6. **Two overrules that could not see each other** both pause when they meet.

### An overrule is one record

The founder leaves Raft, and then takes these steps (`refound` in `runner.rs`).

1. It writes a snapshot of what it has applied, under the **old** membership, and rewrites its `member` file unchanged.
2. It reads its log through, and then looks whether the operator still waits. If not, it starts again as after a restart.
3. It appends one record: the entries that it had not applied, the new membership and the operator's command, all marked as committed.
4. It answers the operator. Then it names the new history in its `member` file, applies that record, and leads.

*Before the record,* nothing was done that a member may not do at any time. The snapshot holds committed entries only, and the log keeps its
end, its term and its vote. No peer has heard of the new history, since no engine runs. So after an interruption, a crash or a failed
write, rules 1 to 3 of recovery apply as they stand. There is nothing to undo, and no confirmed write moves to `aside-*`.

*The record* has one checksum, so a crash leaves all of it or a torn tail. A start that finds it takes the new membership from the log, as it
takes any committed one, even if step 4 was not reached. Nobody hears of the new history before the record is synced: a start syncs the
log that it reads.

*Other members* never see the founder's snapshot file. A member that joins is sent the founder's present state, under the new membership. Until it has set its
own log aside it keeps the old history, so it gets no Raft message and counts for nothing, whatever terms and indexes its entries have.

*A founder that dies between steps 3 and 4* answers no peer while it loads, and reports only what it has loaded. It may pass a write on under the old
history's name meanwhile, and rule 4 keeps that. If the record goes bad later, the note of the log's synced end shows the damage. If the disk goes back to before
the record, the founder is one more member of the old history, and joins the new one.

*What is left* is a founder that dies between the record and its answer. The command then fails with an unknown outcome, and the overrule
stands. No order of steps removes that, since an answer can always be lost. The slow steps, and a first write to each kind of file, come before it, so
it lasts only for the record's own syncs. At first the answer came once the member served, and a seed of the simulation killed it before that. Rule 4 keeps every write that the others confirm later.

The new history used to begin with a snapshot of its own, which replaced the founder's log before the overrule was sure to finish. Members
then needed rules for an *unfinished* overrule, and the founder could come back only by fetching a peer's state. Nine bugs came from that, and those rules are
gone. A disk that a build before this rule left in that state counts as overruled, as it did in 0.4.0.

## Forks

A sole voter that leads from an old disk makes entries with the cluster's terms and indexes. Its memberships used to be told from the
cluster's by index alone. Now each has a random id and lists its last 32 ancestors, and a sole voter with learners commits a new one at
every start, before any write. So a member that holds anything of a fork holds a membership that the cluster's does not descend from,
unless it is the forked voter itself, for which [the older check](#a-member-that-was-once-alone) holds.

Members on two sides of a fork exchange only reports. The side with fewer voters gives way once the other has a leader: a member that
the other side lists refills from it, and any other stops and keeps its data.

## Bugs where recovery meets a change of members

The first four were found by reading the argument above against the code, and each was then shown by a
scripted test. `random_faults.rs` had missed them because its only change is to replace one member of
three or five, one replacement at a time, counted against the allowance of forgetful disks. It has no
lasting learners, restarts removed members, never overrules, and checks only what clients see.

| Bug | What it took, beyond that test |
|---|---|
| A removed member was elected with a forgotten vote | A removal that one member knows of, then an old disk and a late request, each within milliseconds |
| A learner's shutdown notice vouched for it as a voter | A learner that stops cleanly, and two promotions behind its witness's back |
| An overrule was undone by a snapshot being fetched | An overrule, on a slow disk |
| Two voters went on without what a removed third had helped to commit | An empty disk on one of two, which is outside the model but can be noticed |

`random_members.rs` was written for this gap. It moves between one and five voters, strikes just as a
member's status changes, and leaves removed members down. Checks on what clients see caught neither of
the first two bugs, since a lost write is several well-timed faults beyond the bad recovery. So it also
checks each recovery: the term must not fall below one in which the member had a leader, and no voter
asked may still list a removed one. With those, the first bug fails about 1 seed in 50 and the second 1 in 150.

| Bug | Found by | Why it had been missed |
|---|---|---|
| A leader that removed itself from two voters handed over to one that was still syncing, which panicked | That test, about 1 seed in 50 | No test went from two voters to one under load |
| A removed member stopped while the others could still forget its removal, and they waited for it for ever | Reading, and that test, about 1 seed in 130 | The older test restarted removed members |
| A shutdown notice that arrived after two promotions was filed under the new membership, and vouched for an old disk | That test's check of terms, 1 seed in 6,400 | It needs a frame held up across two changes |
| A write committed together with a removal was lost unnoticed when one of the two voters left lost its disk | Reading | Outside the model |
| A fetch that failed after its rename left a snapshot that undid a later overrule | Reading | No test failed a sync at that point |
| An emptied retired machine took the stream of its replacement of the same name, whose writes timed out | Reading | Every test tied a name to one URL |
| After an overrule, a member that was added again stopped as removed | Reading | No test combined the two |

The retired machine still takes the id, because a member that has moved looks the same to discovery.
Its peers now give a stream only to the process that also answers at the member's URL.

## Seeded tests of these rules

`random_operators.rs` has three kinds of run, and judges each history by itself. [A fourth](choosing-a-history.md#tests) came later.

1. Two machines run as one member, while each peer dials now one and now the other.
2. The operator overrules and empties disks at any moment, also during a refill and in the middle of an overrule.
3. The operator moves members to other URLs, puts back old or empty disks one at a time, and abandons overrules. The first history must survive with no overrule.

The patches in `crates/sim/sabotage/consensus` plant old bugs. This many of 40 seeds failed:

| Planted bug | Kind of run | Seeds |
|---|---|---|
| `woken-process-counts` | 1 | 34. It was 1 until a step gave each process a majority of its own |
| `overrule-takes-later-writes` | 2 | 13 |
| `refilling-disk-counts-as-whole` | 2 | 35 |
| `abandoned-overrule-goes-on` | 3 | 38 |
| `moved-member-is-not-followed` | 3 | 31 |
| `old-disk-is-trusted` | 3 | 40 |
| The code from before an overrule was one record | 3 | 19 |

With no bug planted, seeds 0 to 299 of each kind pass. Seed 244 of the second first failed through no fault of the store: of two rival histories, the operator kept the one that
had stopped, and ignored that member's advice to empty it. It follows that advice now. Random faults alone found few of these bugs; they needed steps that strike as a member's phase changes.
Every kind fails if a member stops by itself. The second also fails an overrule that is answered, leaves its member waiting, and takes effect later.
It fails any overrule that took effect without an answer too, so a wide range can meet a kill within the record's own syncs, which is no bug.

Seed 47 of `random_faults.rs` was once seen not to replay. We could not repeat that: 16 seeds of three of these tests each gave the same log three times, and 8 did so while their process was
paused again and again. The one unseeded choice that we found by reading was the order in which tokio wakes a `watch`'s receivers. It is seeded now, and the test of replays includes seed 47.
If it was seed 47 of the whole system's simulation, [h2's clock](simulation.md#what-did-not-replay) is the likely cause.

## A member that was once alone

**Problem.** The case called not provable above was wider than it had to be. The member's command line named the others, and it did
not ask them. It led alone and acknowledged writes. Its entries got the same terms and indexes as the cluster's, so after one more
restart Raft took the two logs for one, and three ready members held different data.

Three rules now apply (fdc5905; `engine/sole_voter.rs` and `engine/comparison.rs`).

1. **Ask everyone in `--members`** while any membership in the poll has this member as its only voter. This is in the engine and not
   at loading, because an old disk of two voters can learn of its time alone from a report. The cost is that a cluster which shrank to
   one voter waits for removed members until its command line is corrected. Remembering removed names would not help, since a name can
   be added again.
2. **A sole voter logs every membership before anyone else knows of it.** So a peer with a later one proves the disk old, and the log
   is set aside whether or not it really forked. That waits until a peer's log reaches that membership, because until then the old disk
   may be the best one left for an overrule. A member that has served stops, which ends its clients' streams.
3. **Compare digests,** for forks that older versions have merged already, and for bugs and bad memory.

| To notice a fork | Why not |
|---|---|
| A hash chain through the log | A new log format, which released members cannot extend |
| A random jump in the term when a sole voter starts | The fork would then win elections |
| A running hash of all records | Every write must unpack and hash the value that it replaces, on the thread that limits throughput |
| A hash of the whole state each time | About 20 s of a core at 25 GB, by the speed of a snapshot |
| **A rotating part, at an entry that the leader logs** | Chosen. Released members read that entry as an empty one |

With rules 1 and 2 switched off, four of the six tests in `divergence.rs` fail. `random_members.rs` now keeps copies from times alone,
but 150 of its seeds did not find the fault, so the scripted tests are what guards it.

What is left is a member whose command line is old, and whose disk is old or empty, while no peer can reach it
([why](bugs/former_sole_voter_serves_alone.md)). A cache that copied its writes keeps them until it is restarted.

## Leads that are no bugs

- **A member of 0.1.0 takes passed-on writes from another history.** The receiver makes that check, and 0.4.0 and later make it in full (`is_for_another_history`). A release runs only beside the
  one before it, so no process of 0.1.0 answers at a member's URL. One that is left running there all the same is beyond what a sender can mend: the write has arrived before any answer shows whose it is.
- **A member with TLS dials a plain peer beyond loopback.** By reading, it does not. Each of its connections comes from `Dialer`, whose `Security::target` refuses such a URL before any socket is made, unless
  `--insecure` is given. The member starts, logs that refusal as the reason why it cannot hear the peer, and waits for it. `member add` refuses such a URL in the same way.

## The rules in 0.6.0

| Situation | Whom the member must hear from |
|---|---|
| A restart after SIGTERM, with at most three voters | Only one: the member that it notified as it stopped, if that one is still running |
| It is the only voter, after an overrule or a restore | The other members, and every other name in `--members`. While it waits, `tidemark member remove` at its URL takes out any but the last of them |
| It is a lone store | Nobody. Only at its first start it waits 2.8 s (0.3 s on loopback), so that a cluster which it has forgotten can dial it. It does not serve if `--members` names others |

- If a member hangs and another process takes over its name, the first no longer counts. Should it wake, it is treated as an old disk.

| Limit | What to do |
|---|---|
| "Fewer than half" also applies to the voters that an old disk lists, so old disks of removed members count | Do not start a removed machine from a copy |
| If all the members that know of a dead member's removal crash within a sync or two of it, they wait for that member | Start it once more, or overrule |

Faulty memory or a bug could give a member a wrong state, from which it would answer until that is noticed. So **members compare their states.** About every 5 seconds, each takes a digest of its state at the same place in the log. A digest
covers the revision, the numbers of keys and leases, and 8,192 of each in full. The next one covers the next 8,192, so a store of
400,000 keys is compared completely every four minutes. Beyond 64 MiB in one digest, values count only by their length.
A member that has refilled from another, or fetched its snapshot, shares whatever was wrong with it. So its digest counts only against that member,
until every voter has agreed with it on a digest of the whole state. That is taken as soon as all voters serve, and again each minute
until they agree. It takes each member about a second of one core for every 2 GB.

| Finding | What happens |
|---|---|
| A disk from a time as the only voter lacks a later change of members | Its log may have forked, so it is never merged. The member moves it to `aside-*` and refills. If the member has already served from it, it stops first |
| A member has followed such a fork | The same, once it hears a cluster with more voters that lists it. If that cluster does not list it, it stops serving and keeps its data |
