# A former sole voter serves alone while nobody can reach it

Status: fixed.

A store that grew from one member can lose writes if that member starts from an old or empty disk with its first `--members` while the others cannot reach it.

**Found by** a model tester of the known issues.

**How it showed.** The store grew from one member, whose `--members` still names only itself. It came back with an old or an empty disk while the others were paused, and confirmed a write that the cluster never got. With the empty disk it went on alone for good.

**Cause.** Two runs look the same to member `a`, whose command line names only itself.

| | Lawful | Faulty |
|---|---|---|
| Old disk | `a` writes, is stopped, and starts on that disk | The same, but the disk is copied while it is stopped. The store grows to three. `a` starts on the copy, with the others cut off |
| Empty disk | `a` boots for the first time | The store has grown to three. `a` starts on an empty disk, with the others cut off |

In each row `a` has the same bytes on its disk and the same flags, and hears nobody. Its clock tells it nothing, since a lawful store may have been stopped for any time. It knows no
address to ask. The lawful run must serve after some wait, and the cut can outlast any wait.

**Fix.** [The set-up is refused](../lone-stores.md): a lone store never grows in place, and a member of a cluster refuses flags that name only itself. A store that had grown before
is safe once its flags are mended, which the upgrade forces. Flags from before the upgrade, put back together with an old or empty disk, are [an open bug](first_flags_revive_grown_store.md), and meet only what 0.5.0 did:

- If `--members` or its disk names anybody else, it waits for them.
- It waits until members that run and can reach it must have dialled. That was 0.3 s, which is enough only if their dials are refused. A dial whose packets vanished while the
  machine was down is repeated only after three election timeouts. So beyond loopback it now waits that much longer.
- Once they reach it later, it stops and keeps its data.

**Test.** `lone_stores.rs` in the tests of `consensus` and of `tidemark`. `forks::a_member_that_founded_a_cluster_of_its_own_stops_when_its_cluster_reaches_it` and `forks::a_former_sole_voter_waits_until_members_that_run_have_dialled_again` in
`crates/consensus/tests/cluster` failed without their changes. The script is `bugs/scripts/former_sole_voter_serves_alone.py`.

**Cost.** A store of one member whose URL is not on loopback serves 2.5 s later at its first start. Growing it takes a move to new addresses.

**Tried and failed.** Refusing `member add` until the sole voter's `--members` names the newcomer would pass the script, but a member that is started with its first command line, as there, would fork all the same. It would also make every lone store restart before it can grow.
