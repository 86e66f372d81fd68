# An authority that was commented out of `--ca` stayed trusted

Status: fixed.

**Found by** a model tester of users' reports.

**How it showed.** With `#` before its BEGIN line the old authority still let clients in. With `#` before every line the reload failed, so it also stayed trusted.

**Cause.** The PEM library finds `-----BEGIN` anywhere in a line. Go and OpenSSL take it only at the start of one.

**Fix.** The one reader of PEM files first drops each line in which BEGIN follows other text. Indentation is still allowed. It also drops empty lines, which Go takes.

**Test.** `a_certificate_that_is_commented_out_does_not_count` and two new forms in `pem_is_read_however_it_was_saved_or_pasted`, in `crates/net`, failed without the fix. The script is `bugs/scripts/commented_out_authority_stays_trusted.py`.

**Cost.** A BEGIN line with other text before it no longer starts a block.

**Tried and failed.** Nothing.
