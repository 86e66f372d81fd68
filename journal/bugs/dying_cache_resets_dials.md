# A killed cache went on accepting dials, and then reset them

Status: fixed.

**Found by** a model that read HAProxy's log of a restart of 2,000 real nodes.

**How it showed.** Three quarters of the nodes' dials reached a cache that had been killed up to a second before. HAProxy cannot retry a connection that was accepted, so each failed, and Go made it again after a second.

**Cause.** Linux closes a dying process's descriptors from the highest down. The listening sockets were among the lowest, so each client learned of the death while the port was still open.

**Fix.** They take the highest descriptors.

**Test.** `a_killed_cache_refuses_dials_before_its_clients_learn_of_its_death` in `crates/tidemark/tests/cluster/deploy.rs`.
