# Odd boolean makes an authority

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** An intermediate whose "is a CA" is the byte 1 lets an administrator into the store. etcd refuses that chain. It takes a trusted signer that issues malformed DER.

**Cause,** with the lines of e512f444. crates/net/src/verifier/certificate.rs:58 and 120 take x509-parser's lenient booleans.

**Fix.** None has been tried.

**Test.** `bugs/scripts/odd_boolean_makes_an_authority.py`, which is expected to fail.
