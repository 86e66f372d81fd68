# Where etcd's metrics are at another port, the upgrade from 0.7.0 expires a resume

Status: open.

**Found by** a model tester.

**How it showed.** etcd ran with `--listen-client-http-urls`. A cache of 0.7.0 sat through an election, and was then upgraded. A resume from just before the upgrade got 410. With the metrics at the client address, it is served.

**Cause.** Without metrics, [the Raft term decides](split_ports_hide_rollback.md) whether etcd may have gone back. 0.7.0 does not write the new term into the note there, so the upgraded cache cannot tell that one sat through the election.
Clients list again once, as the changelog says.

**Test.** `bugs/scripts/upgrade_with_split_ports_expires_resume.py`, which is expected to fail.
