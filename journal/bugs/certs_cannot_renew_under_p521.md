# `certs` did not recognise the signatures of a P-521 authority

Status: fixed.

**Found by** a model tester who attacked [the fix to `certs`](certs_replaces_authority.md). No release had the bug.

**How it showed.** It refused to renew a certificate that it had just issued.

**Cause.** The certificate parser's check lacks P-521 and ECDSA with SHA-512, which looked like a wrong signature.

**Fix.** The signature is checked with the algorithms that TLS uses.

**Test.** `an_authority_with_any_key_that_tls_takes_renews_its_own_certificates` in `crates/net/src/pki.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
