# One accent in a comment voided the file of denied names

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** One accent in a Latin-1 comment makes a running server ignore the whole `--denied` file, so the name beside it, and every later one, keeps its access. There is one warning in the log; `tidemark status` shows no problem, and alerts.yml has no rule for it. It takes an operator's documented step (with an editor or terminal that writes Latin-1).

**Cause,** with the lines of e512f444. crates/net/src/denied.rs:89 uses `read_to_string`, so one bad byte fails all lines, and `reload` keeps the previous names.

**The same mistake elsewhere.** By reading, no server starts again with that file, and a file in UTF-16 fares the same.

**Fix.** No contents can fail the file. Each line is read as UTF-8, or else as Windows-1252, and a file with a byte order mark as UTF-16.

**Test.** `a_name_is_denied_in_whatever_encoding_its_file_was_saved`.

**Cost.** None.

**What failed.** Nothing.
