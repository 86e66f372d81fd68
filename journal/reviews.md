# Reading the code after every fault test had passed

**Problem.** At `e86b459` the [simulation](simulation.md), the [audit](earlier-checks.md), the model tests and the
comparison with etcd had found no wrong answer for a long time. That showed only that nothing was left within their reach.
More seeds would explore the same ground, so models that had written none of the code each read one part of it, looking
for bugs. A bug counted once a test had failed on it. Each round's fixes were read in the next.

| Round | Parts | Wrong answers or lost writes |
| --- | --- | --- |
| 1 | Recent changes to the store; to the cache | 1 |
| 2 | MVCC and etcd; the cache's upstream; recovery; rights and commands | 6 |
| 3 | Changes of members; the etcd side; the HTTP side | 7, and a way to read secrets |
| 4 | Round 3's changes to consensus | None |

We had expected the first round to find nothing. The fourth was narrow, so we do not claim that the list is complete.

## Wrong answers and lost writes

| Bug | Fix | Why the tests had missed it |
| --- | --- | --- |
| A read of the past between two writes of one transaction could include the second, and so could later reads of that revision | `5fc900b` | It needs another reader to have just rewound. The model test now lays answers out late and out of order |
| A selective resume passed over a protobuf value among fetched older events | `81c62de` | Unreadable values and restarts were tested apart |
| Older events from etcd were confused if one revision changed a key twice | `39026e1` | Our own store never does that |
| After the history was replaced by one with a lower revision, a resume could wait silently for the wrong events (three ways), or a continue token outlive it | `ad8b3a4`, `bbf531c`, `9cf503d`, `4fa7908` | Our restore always raises the revision. Only a wiped store, or etcd restored without its flags, does this |
| An old or empty disk during a change of members gave two leaders, a stale read or lost writes (five ways) | `452a39c`, `79501f0`, `19fedf5`, `7ff7e45`, `fb93995` | Each needs several faults in one order; [recovery](recovery.md) has the new random test |
| An overrule could be undone by a snapshot that was being fetched (two ways) | `78c0260`, `a842903` | No random test overrules |
| A collection declared secret outside `/registry/secrets/` was open over etcd v3, and a changed prefix could open real secrets over HTTP | `6daa03a` | Two rules for one thing. Secrecy now follows the key alone |

## The rest

- **Memory** that many stalled readers could multiply: large events (`70c6a53`, `00c89d5`), huge revisions (`1b9f55b`), a
  lease's keys (`1050370`), older events (`a7bb44e`) and the changes during a fill (`ee41334`). Each took from 0.5 to 5.6 GB.
- **Hangs and stalls:** calls passed to a frozen member (`449f40d`), a slow reader of a large object (`a2c4585`), a fill
  that waited for a write (`7175f3c`), progress requests (`dc00b96`, `651d863`), and a transaction whose compares held up
  every member for seconds (`4490d74`).
- **A panic** on going from two voters to one (`61ba5af`), and eleven faults of the commands and alerts.

## Left as limits

| Limit | Why | Stated in |
| --- | --- | --- |
| A resume names no history, so one from a history that was replaced by a lower one is not always noticed | Neither protocol carries it | [Guarantees](../docs/guarantees.md) |
| An old disk of a member that has been the only voter may pass for current | Nobody else need have known better | [Storage](../docs/operations-store.md#members) |
| A writer that revokes a lease may delete a secret that was attached to it in that instant | etcd has no conditional revoke for a cache to pass on | [Security](../docs/security.md) |
