# Removed authority keeps watching

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** 20 s after its gets are refused, the client's open etcd watch is sent a new secret. By reading, nothing ever ends it. It takes an operator's documented step: removing a CA.

**Cause,** with the lines of e512f444. crates/net/src/recheck.rs:29 judges only at a request or message.

**Fix.** None has been tried.

**Test.** `bugs/scripts/removed_authority_keeps_watching.py`, which is expected to fail.
