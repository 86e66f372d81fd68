# A grown store's first flags revive it as a lone store

Status: open.

Destroy the first member's old flags, and the copies of its disk from its time alone. Only stores that grew in place under 0.5.0 or earlier are concerned.

**Found by** the model that made [lone stores refuse to grow](../lone-stores.md). It is what remains of [an earlier bug](former_sole_voter_serves_alone.md).

**How it showed.** A store grew from one member to three under 0.5.0, and was upgraded. The first member was started again with its first `--members`, on its first disk or an empty one, while the others
were paused. It confirmed a write that the cluster never got.

**Cause.** That start has the flags and the disk of a lawful lone store, and hears nobody. The earlier bug has the proof that no server can tell the two apart.

**Test.** `bugs/scripts/first_flags_revive_grown_store.py`, which is expected to fail. With an empty disk it makes no difference how the cluster came about, so the script needs no earlier release.

**Tried and failed.** `9f16eec8` ended the loss by changing the lawful start: a lone store needed `--allow-lone` on an empty disk, or on one of an earlier release. We took it out again.
Every script, unit and test that starts a lone store stopped working, to guard operators who undo a step that the upgrade has forced on them. Asking only on an old disk leaves the likelier case open,
and asking only beyond loopback guesses from an address.
