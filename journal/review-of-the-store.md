# Reading the store's changes since the release

**Problem.** Every [broad reading](reviews.md) had found lost writes that the fault tests missed, and the store had changed much
since `c5c512f`. So a model that had written none of it read the changes to `consensus`, `store` and `mvcc`, with `import`, `export`
and the passing on of writes. A finding counted once a test had failed on it. The second round, over the same code and the fixes,
found nothing new.

## Findings

| Bug | Fix | Why the tests had missed it |
| --- | --- | --- |
| **Lost writes.** A starting or stopping member passed writes to the URLs in its log, where Raft uses those in `--members`. After a change of address, or on a copy of a disk, whatever store listened at the old address acknowledged them | `83e3e32`; `a_member_that_has_moved_passes_no_write_to_its_old_address` | No test wrote to a member that had moved while it started |
| **Lost writes.** Raft ignores a peer that keeps another history, but writes were passed to it. A restored member thus sent them to the cluster that it was to replace | `83e3e32`; `a_member_that_keeps_another_history_takes_no_write_that_is_passed_on` | The tests of `restore` write only once it serves |
| A member that restarted while another was down took that one for old. It then checked a lease for secrets before revoking it, and not in the same step, until the other came back | `fd2537d`; `a_member_that_restarts_learns_the_version_of_one_that_is_down` | It was written down as a limit |

The first two have one cause: passing on writes is a second path between members, and it lacked the checks of the first.

The first try at the third worked the absent member's version out from the peers' latest reports. A restarted peer's first report
says zero, so the two forgot it together. Each member now keeps what it was told, until the absent one speaks for itself.

## Suspicions that did not hold

| Suspicion | Why not |
| --- | --- |
| A write that is passed on is applied twice | It is sent again only if it never arrived, or after a refusal that is given before a proposal is queued or once it is certainly in no log |
| A healthy member is outvoted among mixed versions | A released member gives no digest. The digest leaves out the window's floor and how values are packed, in which members do differ |
| Two first leaders found at different revisions | The second one's command follows the first in the same log, and only raises the revision |
| A sole voter takes a loading peer for an empty one | A member answers no peer while it loads |
| A forked member that has set its data aside leads again, empty | An empty majority waits for its data |

## Left open

These come from reading alone. None has a test. Two more that stood here have [since been fixed](known-store-faults.md).

- A fork is recognised by a list of members that the forked log lacks. If an operator changes the members of the fork too, its list
  can look the newer one, and a member of the real cluster can take itself for removed.
- A released member does not know the header that names the history, so it still takes writes from a member of another one. So
  does any member if the sender's disk is empty and it has not yet learned a history.
- A leader that sends a snapshot takes writes no faster than the follower takes the snapshot, once they are 128 MiB ahead. One
  slow follower can then slow the cluster.

## Checked

`scripts/upgrade` from the released build passed its three scenarios at `83e3e32`.

## Not read

`store/src/owners.rs`, the tree's bulk removal below `History::delete_all`, and the packing of values. Nothing was measured.
