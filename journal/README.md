# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and
what went wrong on the way. Start with [what watches and progress notifications
guarantee](mvcc-watch-and-progress.md).

**Baseline: `d9b89def84f6`.** The first commit that ran the Tidewater workload at full size with no
broken promise and every client fresh again. Six runs of `tidemark bench` on 32 cores (AMD EPYC,
virtual), each with a new seed: agents' p99 time to fresh 2.02 to 2.81 s, last controller 4.89 to
7.82 s, peak memory 3.1 GB for each cache and 2.9 to 3.0 GB for each store.
