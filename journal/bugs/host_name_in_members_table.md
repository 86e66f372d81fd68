# A host name in `[store.members]` was mangled

Status: fixed.

**Found by** a model tester who tried what users of other systems have reported.

**How it showed.** `node1.example.com = "URL"` gave `invalid value 'node1=example=com=URL'`.

**Cause.** TOML reads a dotted key as nested tables, whose keys were joined with `=`.

**Fix.** They are joined with dots.

**Test.** `a_name_with_dots_needs_no_quotes` in `crates/tidemark/src/config.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
