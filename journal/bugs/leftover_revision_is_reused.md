# A revision left in the settings started a second history at the same number

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `revision` stayed in the file after one restore. The next restore issued the same revisions, and a watcher resumed across it.

**Cause.** `--revision` of `restore`, `import` and `overrule` was an ordinary setting.

**Fix.** It is taken only from the command line.

**Test.** `no_setting_chooses_where_a_history_starts` in `crates/tidemark/src/config.rs`.

**Cost.** A settings file that has the key is refused by name.

**Tried and failed.** Nothing.
