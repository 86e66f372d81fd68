# A process could open only 48 ports, so the tests failed on many cores

Status: fixed.

**Found by** a model that ran the README's test command in a fresh clone on 32 cores.

**How it showed.** Five tests of `gateway` got "Too many open files" from `bind`, in two runs of three. CI did not see it, because it halved the number of test threads.

**Cause.** Listening sockets move to the highest descriptors, so that they close first when a process dies. They could take only the top 384, a port has eight sockets, and all tests of a suite share one process.

**Fix.** Once those descriptors are used up, a socket takes the next free one below. The gateway's tests raise their limit on open files. The cluster tests bound their own number, and CI runs the command as the README gives it.

**Test.** `crates/net/tests/many_ports.rs`.
