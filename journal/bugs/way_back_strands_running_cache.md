# After the way back from an import, a cache that kept running refused consistent reads

Status: fixed.

**Found by** a model tester of the changes to moves.

**How it showed.** The manual says that caches can keep running in a move, and gives a way back. A lone etcd was imported into three members, one of which took over its address, and a cache followed them. 35 s after the way back, lists still got 429 and `/readyz` failed. It showed in 3 runs of 3. 0.6.0 has it too. So did the way back from `import --from`, with a relay at the old address. A restart of the cache ends it. It takes an operator's step.

**Cause,** with the lines of 5b7a2dd2. docs/migration.md:78 has no step for the caches. A running cache changes history only once most of the voters that it knew serve the new one (crates/mirror/src/upstream/members/vote.rs). It has learned the copy's three, and two of those never answer again. The store's restore says to restart caches if addresses change, and etcd's does not.

**Fix.** The procedure lacked a step, and now restarts the caches, as a restore at other addresses does. The cache is right to wait: one of the three members that it knew serves another history, and that is what a stray looks like.

**Test.** The script, which follows the manual, and which `.ci/run` runs.

**Cost.** That restart.

**What failed.** Nothing.
