# A restart makes a cache forget that it has served a peer's wrong copy

Status: open.

**Found by** a model tester of [peers](../read-once.md).

**How it showed.** A relay changed one key on its way from etcd to a cache, and a second cache copied that one. A client listed there. The second cache found its copy wrong, and was restarted before the client
had got its 410. The client then resumed, and never learnt of the real key. It showed in 3 runs of 3, and passed without the restart. By reading, the client could resume at any other cache too.

**Cause.** The floor after a wrong copy lives only in that process (`State::inherited`). It is in neither the note in etcd nor the witness.

It takes a cache that is already wrong. That cache's own clients can resume elsewhere in the same way, and always could.

**Not tried.** Writing this floor to the note, which would make every cache's clients from before it list again.

**Test.** `bugs/scripts/restart_forgets_wrong_peer_copy.py`.
