# Tunnel writes after upgrade

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A deletion that 0.5.0 refused with 405 succeeds with no credentials. It takes the upgrade, with a local TCP proxy before the port.

**Cause,** with the lines of e512f444. `--anonymous-writes` defaults to `local` (crates/cache/src/options.rs:156).

**The same mistake elsewhere.** `visible_proxy_may_write`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/tunnel_writes_after_upgrade.py`, which is expected to fail.
