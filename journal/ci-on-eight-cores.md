# CI on eight cores

## The problem

CI took 36 minutes on 32 cores. On eight, its parts added up to over 150, against a limit of 90. The builds alone took 260 core-minutes, and the test steps admitted so few clusters that they mostly waited.

## What changed

| Change | What it saves |
| --- | --- |
| The scripts run on the tests' build, and only `.ci/run package` makes a release build | 50 core-minutes |
| `compat/run` and `audit/run` take that same program. They built it again, since only the tests turn on tokio's `test-util` | One build of every crate |
| 0.7.0 is built once for each machine, at `opt-level` 1 and without LTO | 26 core-minutes in place of 61, and then none |
| Outside programs and the builds of dependencies are kept in `~/.cache/tidemark` | Most of the 34 core-minutes of `compat/install`, and the dependencies' part of the 75 that the tests take to build |
| Twelve clusters, twelve Go tests or eight scripts run at once, where five, eight and two did | The 907 cluster tests took 8 minutes beside builds, against an estimate of 21 |
| Four Go tests are in the step `large` | They failed on an overloaded machine, and pass on 32 cores in about 3 minutes |

Those four keep their assertions. Two replay over 44,000 changes before kube-apiserver forgets them, one rolls out 2,000 pods while leaders hold leases, and in one etcd takes 13 GB.

## What was tried, or left

- **A higher `opt-level` for the simulation** was not tried. A seed takes 1.5 s, and its profile is flat: tokio has 15%, the allocator 8%, and no function over 3%. So only optimising every crate would help, and every build would pay for that.
- **`GOGC=400`** for the Go programs saved nothing: a test with one kube-apiserver took 6.9 core-seconds against 6.6.
- **One build directory for all checkouts** was rejected. Cargo tells versions of a workspace's own crates apart by the files' times, so an older checkout could test a newer one's code. Only dependencies are copied.
- **A wrong guess:** the first trial of `compat` seemed to need 200 core-minutes, and ran out of memory. It had been started twice. Even so, only those four tests failed, of the 239 that ended.
- **Killing a build** can leave an incremental cache that fails to link with "undefined hidden symbol". Delete that target's folder under `target/debug/incremental`.
- The tests of `bench.rs` allow three runs at once, and those that wait hold a thread and a seat.

## What is not shown

- No whole `.ci/run` has run on eight cores. Each step passed by itself, beside others. In a fresh clone with filled caches, `install` took 609 s. About 60 minutes in all, and 75 on a new machine, are estimates.
- The step `large` and most fixed bugs' scripts ran before the last fixes. `scripts/upgrade` did not run, nor any storm on the balancer's loopback sockets, and nothing was timed against 0.8.0.
- Most new Rust tests were not run without their fix. The fixes of the testers' last finds had no further tester, and nobody else read the tests that those commits changed.
- No fault was planted in the exhaustive check of rollbacks, and the simulation leaves out the rewrite of keys.
- Outside CI's seeds, `maintenance::run_overrules` fails in its set-up on 25, 51 and 112, and the simulation's restores of the store fail on 2. The sabotage patches `no-evacuation` and `watch-outlives-refill` do not apply.
