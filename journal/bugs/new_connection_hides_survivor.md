# After an election of etcd, a new connection hid that a member had kept running

Status: fixed.

**Found by** the seeded simulation, as seed 21016 of `the_promises_hold_while_caches_copy_each_other`. No peer was involved.

**How it showed.** A cache is cut off with a minority of etcd's members while the others hold an election. Afterwards a watcher gets 410 there, although one member has answered the cache throughout. It takes an etcd whose metrics cannot be read.

**Cause.** Only an answer to one of the mirror's probes showed that a connection had run beside a known server. The first probe after the election was answered on a connection that had just been greeted, so the cache took over the note's doubts.

**Fix.** Before it reads such a connection, the cache asks the server that it read last, for up to 200 ms. A reading on a known server counts as such an answer too.

**Test.** That seed, on the commit before the fix. Any change to the servers changes what a seed does, and there is no test of its own.

**Cost.** That wait, if the earlier server is frozen.

**What failed.** Counting only the readings. The new connection was greeted after the last one.
