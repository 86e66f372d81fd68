//! Watches a slow reader's connection, to tell whether its small window is all that holds it back.

use std::sync::Arc;

use parking_lot::Mutex;

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const WINDOW_UPDATE: u8 = 8;

/// The window of one connection, which carries one stream. It is both the room in the connection,
/// if that is no larger, and HTTP/2's window for the stream.
#[derive(Clone)]
pub struct Window {
    pub bytes: u32,
    meter: Arc<Mutex<Meter>>,
}

#[derive(Default)]
struct Meter {
    has_room: Option<bool>,
    is_http2: bool,
    /// The stream's bytes that the server has sent, less those that it has heard the client release.
    outstanding: i64,
    /// The start of the next frame from each side.
    unparsed: [Vec<u8>; 2],
}

impl Window {
    pub fn new(bytes: u32) -> Self {
        let meter = Arc::default();
        Self { bytes, meter }
    }

    /// Whether the server could have sent another byte at the end of the last step. `None` while the
    /// connection is not open.
    pub fn has_room(&self) -> Option<bool> {
        self.meter.lock().has_room
    }

    /// Call with the client's bytes (side 0) as they reach the server, and with the server's as it
    /// writes them.
    pub(super) fn observe(&self, side: usize, bytes: &[u8]) {
        let meter = &mut *self.meter.lock();
        let unparsed = &mut meter.unparsed[side];
        unparsed.extend_from_slice(bytes);
        if !meter.is_http2 && side == 0 && unparsed.starts_with(HTTP2_PREFACE) {
            unparsed.drain(..HTTP2_PREFACE.len());
            meter.is_http2 = true;
        }
        if !meter.is_http2 {
            meter.unparsed[1].clear();
            return;
        }
        let number = |bytes: &[u8]| {
            bytes
                .iter()
                .fold(0, |sum, &byte| sum << 8 | i64::from(byte))
        };
        while let Some(header) = unparsed.get(..FRAME_HEADER_BYTES) {
            let (length, kind, stream) = (number(&header[..3]), header[3], number(&header[5..]));
            let end = FRAME_HEADER_BYTES + length as usize;
            let Some(payload) = unparsed.get(FRAME_HEADER_BYTES..end) else {
                break;
            };
            match (side, kind) {
                (1, DATA) => meter.outstanding += length,
                (0, WINDOW_UPDATE) if stream != 0 => meter.outstanding -= number(payload),
                _ => {}
            }
            unparsed.drain(..end);
        }
    }

    /// Call after each step of the servers. `has_room` is `None` once the connection has ended.
    pub fn sample(&self, has_room: Option<bool>) {
        let meter = &mut *self.meter.lock();
        let has_credit = meter.outstanding < i64::from(self.bytes);
        meter.has_room = has_room.map(|has_room| has_room && has_credit);
    }
}

#[test]
fn an_http2_stream_is_full_from_its_last_byte_until_the_server_hears_of_more_room() {
    let window = Window::new(4);
    let is_full_after = |side, bytes: &[u8]| {
        // A frame may be cut anywhere.
        bytes.chunks(2).for_each(|part| window.observe(side, part));
        window.sample(Some(true));
        window.has_room() == Some(false)
    };
    let two_bytes = [0, 0, 2, DATA, 0, 0, 0, 0, 1, b'a', b'b'];
    let update = |stream| [0, 0, 4, WINDOW_UPDATE, 0, 0, 0, 0, stream, 0, 0, 0, 2];
    assert!(!is_full_after(0, HTTP2_PREFACE));
    assert!(!is_full_after(1, &two_bytes));
    assert!(is_full_after(1, &two_bytes));
    assert!(is_full_after(0, &update(0)));
    assert!(!is_full_after(0, &update(1)));
}
