# What flags and disks cannot vouch for takes an order

**Result.** A store is founded by `tidemark found`, and never by flags or an empty disk. An empty voter that finds no running majority waits for `tidemark member disk-lost`.
This supersedes the wait to be dialled in [lone-stores.md](lone-stores.md), and "What no rule can do" in [choosing-a-history.md](choosing-a-history.md).

## The problem

Four bugs had a proof that no server could tell the faulty start from a lawful one: the same flags, the same disks and the same silence.
Each proof assumed that the lawful start must serve by itself. But flags and disks can be replayed, by a unit file, a machine's image or a volume that is not mounted. A call to a running process cannot.

## The rules

An *order* is an administrator's open call to one process. It is never saved, and it ends with the call. The command sends it once, so it never passes to a later process.

1. **Empty members found a store only while one of them holds the order to found.** Until then they write nothing, and send no report. As before, every member on the command line must answer, with the same list and no history.
2. **An only voter leads only if it holds the order to found from its disk,** or has itself just been overruled. It must still hear all whom it had to hear before.
3. **A lone store is exempt from rule 2 once its disk is marked** as one of which no cluster can have come. Founding and restoring write that mark, and so did serving under 0.6.0.
4. **An empty voter joins by itself only if a majority of the voters is running without it,** each trusting its disk. Otherwise it writes nothing and sends no report, until it holds the order that says that its disk is lost.

The three orders differ, and a member refuses one that does not fit its disk. So an operator who expects data never founds an empty store. An order to a store that runs fails too, so that it does not end up in a script that runs at every start.
A founding that is cut short is finished by a second order, since rule 4 applies only once there is a history.

## The argument

Each rule only makes a process wait where it went on before. A waiting process acts as one that is down, which [recovery](recovery.md) allows at any time. So that proof stands, and what follows is what the rules add.

*No replay founds a store.* A first leader needs a report from every founder, and a founder reports only once it has a `member` file. An empty one writes that file only during an order. So a second founding takes a second order, or copies of all founders' disks from the moment between the order and the first leader.

*No replay makes a member lead alone.* With two or more voters, every change of members leaves a witness among the earlier voters, and recovery asks it. An only voter has none: its learners may have been promoted, removed and wiped since.
The order stands in for that witness. It is the operator's word that the store has not gone on from this disk. A marked lone store needs no witness, since it never had a second voter.

*A missing volume does not revive an overruled history.* Let F be a voter of O that was overruled, and let the others be down. When they return, none is trusted, so each needs a report from every voter, F included.
With its disk, F reports the new history. Without it, F sees no trusted majority and stays silent. So O serves only on the operator's word that F's disk is lost.

## What is left

- Old copies of most disks, or of a marked lone store's only one. That includes a copy from before `tidemark import`, so no new member may have the lone store's address.
- A copy of an overruled member's disk from before the overrule, beside the returning others. It is the only disk of the new history, so that is most of them.
- A majority that never stopped. An overrule is the operator's word that there is none.
- A machine that is rebuilt with the program of 0.5.0 or 0.6.0, and an order that is put into a unit file.

## The price

One command at installation, after a cluster's restore or import, and at the upgrade of a lone store that never ran 0.6.0. An only voter that restarts before it has a second needs it again.
One command when a disk is lost while the others have no majority, as after a power cut. Replacing one disk of a running cluster needs none.

| For the missing volume of an overruled member | Verdict |
| --- | --- |
| The overruled member confirms no write until a second holds it | It takes a second machine in the middle of a disaster. And the old history still serves if that second one is down when the others return |
| The others do not count an empty member's report | The same waits as rule 4, but it changes the poll, and the order would have to reach every member and outlive their restarts |
| **Rule 4** | Chosen. After a power cut the store already waits for somebody to replace the lost disk, and that person runs one more command |
