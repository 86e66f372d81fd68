# On HAProxy 3.2, a refused reload counted as done

Status: fixed.

**Found by** a model tester.

**How it showed.** The new file had a typing error, and HAProxy kept the old one. `tidemark balancer reload` cut 20 of 20 nodes, and exited with 0.

**Cause.** It took any change under `# workers` for success. After a refusal, 3.2 lists the surviving worker under `# old workers`.

**Fix.** It needs a worker whose process id was nowhere in the list before.

**Test.** `only_a_worker_that_was_not_there_before_shows_that_a_reload_has_worked`, on answers recorded from 3.2.0. `bugs/scripts/refused_reload_counts_as_done.py` needs such an HAProxy.
