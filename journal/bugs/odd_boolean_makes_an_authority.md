# A boolean that DER forbids made an authority

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** An intermediate whose "is a CA" is the byte 1 lets an administrator into the store. etcd refuses that chain. It takes a trusted signer that issues malformed DER.

**Cause,** with the lines of e512f444. crates/net/src/verifier/certificate.rs:58 and 120 take x509-parser's lenient booleans.

**Fix.** A certificate is refused if a boolean in its structure, such as a `critical`, or in its basic constraints is neither 0 nor 255.

**Test.** `a_boolean_that_der_forbids_makes_no_authority`, and `bugs/scripts/odd_boolean_makes_an_authority.py`.
