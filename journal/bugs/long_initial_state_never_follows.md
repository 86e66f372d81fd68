# A state that took over a minute to read could never be followed

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** A controller read 140 MB at 2 MB/s, and got 410 right after the closing bookmark, every time.

**Cause.** The window was trimmed by age whatever was being sent. A list followed by a watch had the same fault.

**Fix.** The changes after a state or a list begin to age only once that has been sent (`crates/mirror/src/holds.rs`). `--window-bytes` still applies. The histories in front of kube-apiserver [followed later](slow_state_never_follows_gateway.md).

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_state_that_takes_longer_to_read_than_the_window_lasts_can_be_followed`.

**Cost.** One slow reader can make the window grow to `--window-bytes`.

**Tried and failed.** Nothing.
