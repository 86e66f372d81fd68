# A watch got 429 at every resume

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed** With one JSON pod and one protobuf pod that do not convert, a Go client's resume always ended with a 429, and never brought the
event.

**Cause** The encoding was chosen from failures anywhere in the collection. With one in each, it stayed the first choice.

**Fix** Where its encoding is known to fail for some object, a resume tries its own next revision, and takes the encoding that can write that.

**Test** `a_resume_takes_the_encoding_that_its_own_next_event_needs` in `crates/tidemark/tests/cluster/http_api/encodings.rs`.

**Cost** Such a resume searches the window for its first event before it answers.

**Tried and failed** Nothing.
