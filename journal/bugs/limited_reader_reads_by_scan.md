# Limited reader reads by scan

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** A reader with `requests-per-second = 0` is refused a Range, and gets the same pods by `/tidemark.v1.Refill/Scan`, 20 times of 20. It was a lead of guards.md. It takes other (a limited client uses the call that caches copy with).

**Cause,** with the lines of e512f444. crates/clients/src/clients.rs:240 exempts by the method's name, whoever calls. `limit_slows_other_caches_feed` is the other side of the same test.

**Fix.** None has been tried.

**Test.** `bugs/scripts/limited_reader_reads_by_scan.py`, which is expected to fail.
