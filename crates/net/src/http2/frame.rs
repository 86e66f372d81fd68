//! HTTP/2's frames (RFC 9113, sections 4 and 6), as bytes.

use h2::Reason;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;

pub const HEADER_TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
pub const MAX_FRAME_SIZE: u16 = 5;
pub const MAX_HEADER_LIST_SIZE: u16 = 6;

pub const HEAD_BYTES: usize = 9;
/// What every peer takes, whatever its settings.
pub const DEFAULT_PAYLOAD_BYTES: usize = 16_384;
pub const DEFAULT_WINDOW: i64 = 65_535;
/// The largest window, and the largest number of a stream.
pub const MAX_31_BITS: u32 = u32::MAX >> 1;
/// The longest payload that we take. It is large enough to make framing free, and small enough to
/// hold up other streams for only 1 ms at 2 Gbit/s.
pub const MAX_PAYLOAD_BYTES: u32 = 256 << 10;

/// Gives the frame at the start of `bytes` a kind that means nothing, so that it is passed over.
pub fn blank_out(bytes: &mut [u8]) {
    bytes[3] = u8::MAX;
}

pub struct Frame<'a> {
    pub kind: u8,
    flags: u8,
    pub stream: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the first frame off `input`, if all of it is there.
    pub fn take(input: &mut &'a [u8]) -> Result<Option<Self>, Reason> {
        let Some((&[a, b, c, kind, flags, ref stream @ ..], rest)) =
            input.split_first_chunk::<HEAD_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, a, b, c]);
        if length > MAX_PAYLOAD_BYTES {
            return Err(Reason::FRAME_SIZE_ERROR);
        }
        let Some((payload, rest)) = rest.split_at_checked(length as usize) else {
            return Ok(None);
        };
        *input = rest;
        Ok(Some(Self {
            kind,
            flags,
            stream: u32::from_be_bytes(*stream) & MAX_31_BITS,
            payload,
        }))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of a kind of frame that has a fixed length.
    pub fn exactly<const BYTES: usize>(&self) -> Result<[u8; BYTES], Reason> {
        self.payload.try_into().or(Err(Reason::FRAME_SIZE_ERROR))
    }

    /// The data or the header block, without its padding and its priority, which we ignore.
    pub fn content(&self) -> Result<&'a [u8], Reason> {
        let start = usize::from(self.has(PADDED))
            + 5 * usize::from(self.kind == HEADERS && self.has(HAS_PRIORITY));
        let padding = (self.payload.first()).filter(|_| self.has(PADDED));
        let end = self
            .payload
            .len()
            .checked_sub(padding.map_or(0, |bytes| usize::from(*bytes)));
        (end.and_then(|end| self.payload.get(start..end))).ok_or(Reason::PROTOCOL_ERROR)
    }
}

pub fn head(kind: u8, flags: u8, stream: u32, length: usize) -> [u8; HEAD_BYTES] {
    let ([_, a, b, c], [d, e, f, g]) = ((length as u32).to_be_bytes(), stream.to_be_bytes());
    [a, b, c, kind, flags, d, e, f, g]
}

pub fn put(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    out.extend_from_slice(&head(kind, flags, stream, payload.len()));
    out.extend_from_slice(payload);
}

/// Writes the header block that `encode` appends, in as many frames as it needs.
pub fn put_block(out: &mut Vec<u8>, stream: u32, is_last: bool, encode: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len() + HEAD_BYTES;
    out.resize(start, 0);
    encode(out);
    let length = (out.len() - start).min(DEFAULT_PAYLOAD_BYTES);
    let rest = out.split_off(start + length);
    let flags = u8::from(is_last) * END_STREAM + u8::from(rest.is_empty()) * END_HEADERS;
    out[start - HEAD_BYTES..start].copy_from_slice(&head(HEADERS, flags, stream, length));
    let mut parts = rest.chunks(DEFAULT_PAYLOAD_BYTES);
    while let Some(part) = parts.next() {
        put(
            out,
            CONTINUATION,
            u8::from(parts.len() == 0) * END_HEADERS,
            stream,
            part,
        );
    }
}
