# Latin comment voids revocation

Status: open.

**Found by** a model tester of real clients.

**How it showed.** One accent in a Latin-1 comment makes a running server ignore the whole `--denied` file, so the name beside it, and every later one, keeps its access. There is one warning in the log; `tidemark status` shows no problem, and alerts.yml has no rule for it. It takes an operator's documented step (with an editor or terminal that writes Latin-1).

**Cause,** with the lines of e512f444. crates/net/src/denied.rs:89 uses `read_to_string`, so one bad byte fails all lines, and `reload` keeps the previous names.

**The same mistake elsewhere.** By reading, no server starts again with that file, and a file in UTF-16 fares the same.

**Fix.** None has been tried.

**Test.** `bugs/scripts/latin_comment_voids_revocation.py`, which is expected to fail.
