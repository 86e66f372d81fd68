# One record, made once

## The rule for bases

A packed value cannot be read without its base. Once the log holds packed values, a lost base would make confirmed writes unreadable. Three rules prevent that, and none rests on time.

1. **The bases that a command may name are replicated state.** Each directory has at most one. Only commands change that table: `Rebase` sets a directory's base, and `Trim` retires the
   bases of directories that have no key left. The table is in every snapshot and in the digest.
2. **A transaction that names a base which is not in the table fails as a whole,** on every member alike, and changes nothing. Its proposer then sends it again unpacked. A client sees only the second outcome.
3. **A value that has been applied owns a reference to its base,** whatever becomes of the table. A snapshot holds every base that one of its values refers to.

A base is named by 64 bits of the SHA-256 of its text. So a name means the same text in every history, and no counter can be issued twice.

A write is confirmed only after it was applied, so its base was in the table at that place in the log. Every member reaches that place either by the same commands from a
snapshot with the same table, or by a later snapshot, which has the value and its base.

| Case | What happens |
| --- | --- |
| A proposal is delayed past the retirement of its base | It fails by rule 2, and is sent again |
| The leader changes | A member packs only against what it has applied, which is committed. A `Rebase` that the election dropped was never used. A transaction that is sent to the new leader is a delayed proposal |
| A snapshot replaces the log that held the `Rebase` | It has the table, for the commands after it, and the bases of its own values |
| An overrule | The new history is a prefix of the log, so its table is the one at the end of that prefix. A proposal from the old history names a text that is there, or fails |
| A restore or an import | A backup holds plain values and no table. The founder packs them against bases of its own, which its snapshot holds by rule 3 |
| A member of 0.5.0 is still there | Nobody proposes a `Rebase` or a packed transaction, and snapshots keep the old form |
