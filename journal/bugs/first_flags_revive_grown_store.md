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

A second model attacked the proof, by reasoning only. It assumes that the start has nothing but its disk, its flags and the network to go by, and that clients still come to its address.

| Idea | Why it fails |
| --- | --- |
| Note the growth outside the data directory | A machine that is rebuilt from its first image has lost that too. It may even run its first program, and so none of this code |
| Have the cluster take the stray's writes afterwards | Both sides may have confirmed a comparison of the same key |
| Make the upgrade move the first member to a new address, as `import` does | This would work once no client dials the old one, which no server can check. But 0.5.0 does not record that a store grew, so it would hit every cluster that has one founder left. Each would need new certificates and endpoints in order to upgrade. An operator who cannot destroy the old image can do it with `member replace` |
