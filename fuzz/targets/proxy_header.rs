//! A balancer's header, which anybody may send, never claims more bytes than have come.
#![no_main]

libfuzzer_sys::fuzz_target!(|rest: &[u8]| {
    for start in [&b"PROXY "[..], b"\r\n\r\n\0\r\nQUIT\n"] {
        let bytes = [start, rest].concat();
        assert!(tidemark_net::proxy_header_length(&bytes) <= Some(bytes.len()));
    }
});
