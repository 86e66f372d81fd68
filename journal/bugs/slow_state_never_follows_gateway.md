# In front of kube-apiserver, a state that was read slowly could never be followed

Status: fixed.

**Found by** the model that fixed [the same for a cache on its own](long_initial_state_never_follows.md), and a model tester of clients and connectors.

**How it showed.** A controller read its state for longer than `--window-age`, and got 410 right after the closing bookmark.

**Cause.** Each kind's history was trimmed by age, whatever was being sent.

**Fix.** Those histories take the same holds as the mirror's.

**Test.** `TestGatewayKeepsTheChangesAfterAStateThatIsReadSlowly` in `compat/suite` failed without the fix. The script is `bugs/scripts/slow_state_never_follows_gateway.py`.

**Cost.** One slow reader can make its kind's window grow to `--window-bytes`.

**Tried and failed.** Nothing.
