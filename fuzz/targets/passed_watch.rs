//! A client gets the same events of a watch that kube-apiserver answers, however its bytes arrive.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u8, bool, &[u8])| {
    let (chunk_bytes, resumes_from, stream) =
        (usize::from(input.0) + 1, input.1.then_some(2), input.2);
    assert_eq!(
        tidemark_gateway::passed_on_in_each_framing(stream, chunk_bytes, resumes_from),
        tidemark_gateway::passed_on_in_each_framing(stream, usize::MAX, resumes_from),
    );
});
