# Unicode class in pattern

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** `collections apply` refuses a CRD whose pattern has `\p{L}`, and a class such as `[+--a-z]` refuses values that Go matches. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/schema/pattern.rs:66 escapes the `{` after `\p` and `\x`, and leaves `--`, which is a difference of sets in Rust.

**The same mistake elsewhere.** Seen too: `\Q..\E`, `\x{e9}` and `\012` are refused; `\b` is Unicode's; `\s` includes `\v`.

**Fix.** The translation copies `\p{..}` and `\x{..}` whole, escapes one of two hyphens in a class, and knows `\Q..\E`, octal escapes, and Go's `\b` and `\s`.

**Test.** `a_pattern_means_what_it_does_in_go` in `crates/kube/src/schema/pattern.rs`, and `bugs/scripts/unicode_class_in_pattern.py`.

**Cost.** None.
