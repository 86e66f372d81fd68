//! Go's servers take `<`, `>`, `"` and a backtick in a URL as they are, and `http::Uri` does not.
//! They are escaped before it sees them.

use percent_encoding::{AsciiSet, percent_encode};
use tokio::io::ReadBuf;

const NEEDS_ESCAPE: &AsciiSet = &AsciiSet::EMPTY.add(b'<').add(b'>').add(b'"').add(b'`');

pub(crate) fn escaped(target: &[u8]) -> String {
    percent_encode(target, NEEDS_ESCAPE).to_string()
}

/// Escapes the URL of the HTTP/1.1 request that begins at `start`, if `buffer` has room for that.
pub(crate) fn escape_request_line(buffer: &mut ReadBuf<'_>, start: usize) {
    let mut parts = buffer.filled()[start..].splitn(3, |byte| *byte == b' ');
    let (Some(method), Some(target @ [b'/', ..]), Some(rest)) =
        (parts.next(), parts.next(), parts.next())
    else {
        return;
    };
    if rest.starts_with(b"HTTP/1.") && target.iter().any(|byte| b"<>\"`".contains(byte)) {
        let mended = [method, escaped(target).as_bytes(), rest].join(&b' ');
        if start + mended.len() <= buffer.capacity() {
            buffer.set_filled(start);
            buffer.put_slice(&mended);
        }
    }
}
