# Withdrawn right delays every list

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** Every consistent list of it takes 5 s from then on, where it should be forwarded at once. And the cache goes on receiving it: with `--cache-secrets`, a secret written 15 s after the grant was deleted came from memory. It takes plain use (the operator takes a resource out of the cache's role).

**Cause,** with the lines of e512f444. gateway/src/kinds/reflector/prover.rs:168, :181 retries a probe's 403 like any failure, and the run lasts as long as the long watch, which asks for a year (feed.rs:19).

**Fix.** A probe that a ready process forbids ends the run, and the kind is forwarded. A busy kind that nobody reads consistently gets no probe, and so keeps its watch.

**Cost.** The kind's watchers may get 410.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the cache loses a right"), which fails on 0.6.0, and `bugs/scripts/withdrawn_right_delays_every_list.py`.
