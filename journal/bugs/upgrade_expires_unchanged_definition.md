# An upgrade expires the watches of an unchanged definition

Status: not fixed. It happens only during the upgrade to 0.5.0, so that release's changelog listed it.

If your `--collections` file moves one of Kubernetes' own kinds or fields, that kind's watchers list again once when you upgrade from 0.4.0, although nothing changed.

**Found by** a model tester of this release's fixes.

**How it showed** With pods under a prefix of their own, the upgraded cache was ready 5 s late, and a resume got 410.

**Cause** A store with no [record of definitions](resume_across_new_definition.md) implies the built-in ones.

**Tried and failed** I built nothing. Caches of 0.4.0 with the file and caches of this release without it both leave no record, and after the second a resume would be wrong.
Telling them apart takes a write by every cache, also in clusters that declare nothing. Even that would not do: caches of 0.4.0 leave the same store with the file and without it.
To let the first resume would let the second resume too, which is a wrong answer in place of one list. So no safe fix exists.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the script and the tests that needed one are deleted.
