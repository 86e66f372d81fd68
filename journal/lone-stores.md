# A lone store never grows, and a cluster never shrinks to one

**Result.** No member of a cluster ever has the disk or the flags of a lone store. `tidemark import` moves a lone store into a cluster, and `tidemark restore` makes a lone store of a cluster.
That closes [the last way to lose writes without an overrule](bugs/former_sole_voter_serves_alone.md), except [for stores that had grown before](bugs/first_flags_revive_grown_store.md), and a lone store's restart no longer waits 2.8 s. It supersedes the unprovable case in [recovery.md](recovery.md#changing-members).
[An order to found](orders.md) has since replaced the wait to be dialled, and closed the cases that are left open below.

## The problem

A lone store must start without asking anybody. Once it had grown, its first disk and flags were still those of a process that may do so. Put back while the others were out of reach, they made it confirm writes that the cluster never got.
The lawful and the faulty start have the same bytes, flags and silence, so no server can tell them apart. etcd has the same fault.

## Options

| Option | Verdict |
| --- | --- |
| Wait to be dialled, as 0.5.0 did | A cut outlasts any wait. Two of the script's four cases lost a write, and each start took 2.8 s |
| Allow growth once `--members` names the newcomer | The first command line still exists, in a unit file or a machine's image |
| An explicit founding, like CockroachDB's `init` | Mends only the empty disk, and changes every deployment |
| Refuse any `--members` of one name | A first prototype did. It breaks lone stores that run today |
| **Refuse the change, and offer a move** | Chosen. Growing costs new addresses, a pause in writes for the time of the copy, and one relist |

## The rules

A store is *lone* if only one of its members votes or is joining.

1. A lone store takes no member, and promotes none.
2. No removal makes a cluster lone, or takes its voters from two to one.
3. A member whose disk shows a cluster refuses flags that name only itself. So the operator mends them while the disk is good.
4. A member whose disk is a lone store's does not serve if its flags name others.

A process serves without hearing anybody only if its flags name only itself, and its disk is empty or a lone store's. By rule 1 no cluster comes of such a disk, and by rule 3 no member of one has run with such flags.
Shrinking alone would be harmless, since the result could never grow. Rule 2 keeps an operator from ending up there by removing dead members.

## The hard cases

| Case | What happens |
| --- | --- |
| The sole voter after an overrule or a restore | Its disk lists the others as joining, and it waits for them at each start. The last of them cannot be removed, so every copy of that disk waits for somebody. `member replace` adds before it removes |
| It waits, and the operator removes the others | Each removal excuses one. Excusing all would let it lead before the last removal is refused, so the same rule judges the excuse. The prototype got stuck here. The ways out are an empty member of that name, an overrule, or a restore as a lone store |
| All that its old disk lists come back, none having seen a later voter | It can fork, if its flags are old too. Those are old disks of most of the members that it lists, which no rule covers. With current flags it also waits for the newcomers |
| A cluster that grew from one under 0.5.0 | The upgrade refuses its first flags. With mended flags, its first disk does not serve (rule 4), and refills once a peer reaches it |
| The same, with the flags from before the upgrade put back too | Nothing can know. It gets what 0.5.0 gave: it waits to be dialled, and a fork is never merged. So that code stays, and the changelog says to destroy such copies |
| A cluster that shrank to one under 0.5.0 | It is a lone store |
| A lone store with a learner, from 0.5.0 | It runs with the flags that it has. The learner can be removed, and not promoted |
| A leader of 0.5.0 during the upgrade | It can still shrink the cluster, which is then a lone store |

**The wait stays for one start.** We first meant to delete it. But that would have made stores that grew under 0.5.0 less safe than they are, and so would a member that loses its disk and its `--members` at once.
So a lone store waits until it has once served under this release, and then notes on its disk that no cluster can have come of it.

The tests of forks need disks that only 0.5.0 can make. Rebuilding them from restores with one seed would have lost the cases in which a fork grows. So `Config::resizes_freely` turns the rules off, for tests alone. They use it to grow the store, and the member that meets the fault starts with the rules on, unless it has to grow or shrink too.

## The move

`import` already copied a store at one revision and left it read-only. For a lone store it does three things more.

- It makes the source read-only *before* the copy. Nobody has to stop the writers, and the command cannot fail because of them.
- It then stops the source, and a file `moved` keeps it from starting. A read-only store would give old data to a forgotten client for ever. A file is easier to undo than a last change of members.
- It refuses a new member at the lone store's address, where the old flags would make a stray that clients trust. It compares URLs, so it misses another name for that address.

The copy is finished before the source is stopped. A crash between the two leaves a read-only source and a complete copy, and never two stopped stores.
