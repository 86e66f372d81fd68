# A steady HTTP/2 reader had its lists reset as stalled

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed.** One connection read 40 lists at 150 KB/s. After 30 s nearly all were reset.

**Cause.** The time that a chunk waited behind the connection's other answers counted as its reader's.

**Fix.** An overdue answer is now only a suspect. The HTTP/2 sender resets it if its own window, or the whole connection, has been closed for that long. gRPC's answers go by the same rule.

**Test.** `an_answer_counts_as_stalled_only_while_its_client_gives_it_no_room` in `crates/net` failed while every suspect was reset. The script is `bugs/scripts/many_lists_on_one_connection.py`.

**Cost.** None.

**Tried and failed.** Nothing.
