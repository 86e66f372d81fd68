# Five faults that 0.2.0 knew of

**Problem.** Readings had found them and left them, each for a reason that sounded final. Each now has a test that failed first.

## A resume from the future

A watch from a revision that the store had not reached waited for it, and so skipped every change until then. It got 410 only on a cache
that had itself seen the history replaced. Now any resume from ahead of the cache passes the barrier, which tells lag from another history.

| Option | Verdict |
|---|---|
| 504 "Too large resource version", as for a list | kube-rs, for one, lists again only after a 410 |
| **410** | Chosen |
| The same over gRPC | No. etcd promises to wait, clients start watches in the future on purpose, and a resume looks the same on the wire. Such a client also gets exactly the revisions that it named |

A resume that arrives after the new history has passed its revision still cannot be noticed. Tidemark's own store avoids both cases by
[starting from the clock](new-history.md).

## A copy that votes

A member that installs the leader's snapshot has the leader's errors, so the two outvoted the healthy third.

| Option | Verdict |
|---|---|
| A member's digest counts only after it has agreed with the others since its start | A member that loads a wrong state would never be outvoted after a power cut |
| A copy never counts together with its source | After a restore or an import both followers are copies, so neither could ever be outvoted |
| A copy counts again after one cycle of rounds has agreed | Rounds cover positions, and keys move between them, so a wrong key can be missed |
| **A copy counts only against its source, until one digest of the whole state agrees on all voters** | Chosen. It costs each member about a second of a core for each 2 GB, by the rounds' rate, once for each refill |

The mark is in the snapshot's header. It is cleared only in memory, so a restart may repeat the comparison. With a wrong leader, its copy and
one healthy member, nobody is outvoted: all three log the difference and the operator decides. A member that refills from the log is no copy,
since it applies each entry itself. A released member neither marks itself nor reads the mark.

## A lock's key

A key that stays in line on a live lease blocks everyone. Four ways led there.

| Way | Fix |
|---|---|
| The write timed out, and was committed later | The proposal waits ten minutes for its outcome, although its caller is told after 5 s |
| A call and its retry both gave up, and each left the key to the other | Only the creator's call writes at first. Another writes just before it reports success |
| The member had no leader for a second, which used up ten attempts to delete | It tries until the member stops |
| The member was told to stop, and ended the call after it had stopped taking writes | Waiting calls end first, and the member waits for their deletes |

We tried to do without the first fix's change to consensus, by reading the key after a later write. That shows whether it exists, but not
whether a retry on another member has been told that it holds it.

What is left is what no member can see: its own crash, and a caller who leaves while the answer, or the write just before it, is on its way.

## The format's version

0.2.0 logged a new kind of command in files of version 1. Files are now of version 2, and a member adds nothing to a segment of version 1.
Rewriting the file `member` would have done too, but would have left segments whose version says nothing true of them. Data that 0.2.0 wrote
cannot be marked afterwards, so 0.1.0 still stops inside it. Started on a directory that this build had used, 0.2.0 said
`log-00000000000000000001 has format version 2; this build reads 1`.

## A large imported object

Refusing the import alone would have left its user with no way in, and the stores that already hold such objects stuck. So the limit on a value
rose from etcd's default of 1.5 MiB to the 3 MiB that kube-apiserver takes, and `import` refuses only what is larger. A flag was the other
option. Caches check the limit too, so it would have had to agree on every process. The price is that `export` to a default etcd can fail, naming the key.
