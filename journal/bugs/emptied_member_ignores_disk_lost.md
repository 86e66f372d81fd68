# A member that had dropped its first identity ignored `member disk-lost`

Status: fixed.

**Found by** [the simulation](../simulation.md#seeds-beyond-the-default-ones-in-front-of-etcd). It was not shown on real processes.

**How it showed.** A member's disk failed during the first boot, and both others crashed later. Restarted, it dropped its identity and asked for `member disk-lost`. That command reported success and did nothing, so the store stayed down.

**Cause.** An order counts as carried out once the member lists members, and it still listed those of the dropped identity.

**Fix.** A member that asks the others who it is lists none.

**Test.** Seed 30270 of `the_promises_hold_while_caches_copy_each_other`.
