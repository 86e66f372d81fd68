# A line separator in a YAML body added spaces to a text

Status: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** A text with U+2028, as kubectl prints it, was stored with the indentation that followed that character.

**Cause.** U+0085, U+2028 and U+2029 end a line in YAML 1.1. The library parses YAML 1.2, where they do not.

**Fix.** A YAML body that has one unescaped is refused.

**Test.** `bugs/scripts/yaml_line_separator_alters_text.py`, and `yaml_can_neither_multiply_a_body_nor_round_a_number` in `crates/kube`.
