# A distant edge could not serve a controller

Status: fixed.

**Found by** a model tester of sick machines and long links.

**How it showed.** Through an edge 100 ms from its full cache, a controller had half of 200 MB after 70 s. Directly it needed 8 s.

**Cause.** Every passed-on answer had a window of 192 KiB, so that [stalled readers](stalled_lists_freeze_edge.md) would hold little.

**Fix.** [The window follows the path,](../relay-window.md) under one budget. The controller takes 9.0 s.

**Test.** `a_far_controller_gets_a_wide_window_and_gives_it_back_when_its_watch_is_quiet` in `crates/cache`. The script is `bugs/scripts/remote_edge_starves_controller.py`.

**Cost.** An edge may hold 256 MiB more.

**Tried and failed.** Nothing.
