# A grown store's first flags revive it as a lone store

Status: fixed.

**Found by** the model that made [lone stores refuse to grow](../lone-stores.md). It is what remains of [an earlier bug](former_sole_voter_serves_alone.md).

**How it showed.** A store grew from one member to three under 0.5.0, and was upgraded. The first member was started again with its first `--members`, on its first disk or an empty one, while the others
were paused. It confirmed a write that the cluster never got.

**Cause.** A process began to serve alone on the word of its flags and its disk, and both can be replayed.

**Fix.** An empty member waits for `tidemark found`. A lone store whose disk lacks the mark that no cluster came of it waits for `tidemark found --from-disk`. [The rule](../orders.md) has the argument. A machine that is rebuilt with the program of an earlier release still has that release's fault.

**Test.** `orders::the_first_disk_and_flags_of_a_grown_store_do_not_serve`. `former_sole_voter_serves_alone.py` has the old disks too. The script is `bugs/scripts/first_flags_revive_grown_store.py`.

**Cost.** One command at the upgrade of a lone store that never ran 0.6.0.

**Tried and failed.** A wait to be dialled, which any cut outlasts. It is deleted. Refusing to grow helped only stores that had not grown yet.
