# A near client was sometimes held to the pace of far ones for many seconds

Status: fixed.

**Found by** a fault script in which 300 watchers fill a link of 1 MB/s, while a client on another link lists 40 MiB.

**How it showed.** That list once took 13 s, against 0.13 alone. In 18 more runs on a busy machine, three took 2.3 to 5.7 s. With 0.5.0 the slowest took 0.84.

**Cause.** An address left the pace only if it was on time in the very step of 10 ms in which the others were late for the second time running. At the lowest rate, one of its turns uses the link for three steps, so
its samples and theirs seldom met. We did not find which change since 0.5.0 had made that rarer.

**Fix.** At such rates, a cut also exempts each address whose last eight samples were on time. The slowest of 36 runs then took 1.2 s.

**Test.** `a_timely_client_is_found_even_if_it_is_never_sampled_together_with_the_late_ones` in `crates/net/src/scheduler/tests.rs`.
