# Members that kept later writes never served again

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes.

**How it showed.** The operator emptied the members of the new history, as told. The others went on waiting because of one that had been added there.

**Cause.** Only a new report from that peer ended the wait, and a member that they do not list never sends one.

**Fix.** Such a peer is forgotten when it disconnects.

**Test.** `overrules::later_writes_are_served_again_once_the_new_historys_members_are_gone` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/kept_writes_never_served.py`.

**Cost.** None.

**Tried and failed.** Nothing.
