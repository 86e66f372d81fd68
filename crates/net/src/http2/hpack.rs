//! HPACK (RFC 7541), the compression of HTTP/2's headers.
//!
//! Requests are decoded in full. Responses have few and short headers, so they are written without
//! the dynamic table, and the encoder keeps no state.

use std::collections::VecDeque;
use std::sync::LazyLock;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, DATE};
use http::{HeaderName, StatusCode};

use super::huffman;

/// The protocol's default size of the dynamic table, which we never raise.
const TABLE_BYTES: usize = 4096;
/// What the protocol counts for each field, beyond its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;
/// Tells a decoder that our dynamic table has no room, whatever size it has asked for.
pub const EMPTY_TABLE: u8 = 0x20;

/// Appendix A of the RFC, from index 1. A value follows the `=`.
const STATIC_TABLE: &str = ":authority|:method=GET|:method=POST|:path=/|:path=/index.html|:scheme=http|\
    :scheme=https|:status=200|:status=204|:status=206|:status=304|:status=400|:status=404|:status=500|\
    accept-charset|accept-encoding=gzip, deflate|accept-language|accept-ranges|accept|\
    access-control-allow-origin|age|allow|authorization|cache-control|content-disposition|\
    content-encoding|content-language|content-length|content-location|content-range|content-type|\
    cookie|date|etag|expect|expires|from|host|if-match|if-modified-since|if-none-match|if-range|\
    if-unmodified-since|last-modified|link|location|max-forwards|proxy-authenticate|\
    proxy-authorization|range|referer|refresh|retry-after|server|set-cookie|\
    strict-transport-security|transfer-encoding|user-agent|vary|via|www-authenticate";

static STATIC_FIELDS: LazyLock<Vec<Field>> = LazyLock::new(|| {
    let field = |entry: &'static str| {
        let (name, value) = entry.split_once('=').unwrap_or((entry, ""));
        Field {
            name: Name::new(name.as_bytes()),
            value: Bytes::from_static(value.as_bytes()),
            bytes: name.len() + value.len() + FIELD_OVERHEAD_BYTES,
        }
    };
    STATIC_TABLE.split('|').map(field).collect()
});

#[derive(Clone, Debug, PartialEq)]
pub enum Name {
    Method,
    Scheme,
    Authority,
    Path,
    Header(HeaderName),
    /// No request may have it. It still takes its place in the table.
    Forbidden,
}

#[derive(Clone)]
pub struct Field {
    pub name: Name,
    pub value: Bytes,
    /// Its size as the protocol counts it.
    pub bytes: usize,
}

/// The table is out of step with the client's after this, so the connection has to end.
#[derive(Debug, PartialEq)]
pub struct Undecodable;

pub struct Decoder {
    /// The newest first.
    table: VecDeque<Field>,
    table_bytes: usize,
    capacity: usize,
}

impl Name {
    fn new(text: &[u8]) -> Self {
        match text {
            b":method" => Self::Method,
            b":scheme" => Self::Scheme,
            b":authority" => Self::Authority,
            b":path" => Self::Path,
            _ => HeaderName::from_lowercase(text).map_or(Self::Forbidden, Self::Header),
        }
    }
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            table: VecDeque::new(),
            table_bytes: 0,
            capacity: TABLE_BYTES,
        }
    }
}

impl Decoder {
    /// Gives the fields of one whole header block to `take`.
    pub fn decode(
        &mut self,
        mut block: &[u8],
        mut take: impl FnMut(&Field),
    ) -> Result<(), Undecodable> {
        let input = &mut block;
        while let [0x20..0x40, ..] = input {
            self.capacity = integer(input, 5)
                .filter(|it| *it <= TABLE_BYTES)
                .ok_or(Undecodable)?;
            self.evict();
        }
        while let Some(&first) = input.first() {
            match first {
                0x80.. => take(
                    integer(input, 7)
                        .and_then(|index| self.get(index))
                        .ok_or(Undecodable)?,
                ),
                0x40.. => {
                    let field = self.literal(input, 6).ok_or(Undecodable)?;
                    take(&field);
                    self.table_bytes += field.bytes;
                    self.table.push_front(field);
                    self.evict();
                }
                0x20.. => return Err(Undecodable),
                _ => take(&self.literal(input, 4).ok_or(Undecodable)?),
            }
        }
        Ok(())
    }

    fn get(&self, index: usize) -> Option<&Field> {
        let index = index.checked_sub(1)?;
        (STATIC_FIELDS.get(index)).or_else(|| self.table.get(index - STATIC_FIELDS.len()))
    }

    fn literal(&self, input: &mut &[u8], prefix_bits: u32) -> Option<Field> {
        let (name, bytes) = match integer(input, prefix_bits)? {
            0 => string(input).map(|name| (Name::new(&name), name.len() + FIELD_OVERHEAD_BYTES))?,
            index => (self.get(index)).map(|it| (it.name.clone(), it.bytes - it.value.len()))?,
        };
        let value = Bytes::from(string(input)?);
        let bytes = bytes + value.len();
        Some(Field { name, value, bytes })
    }

    fn evict(&mut self) {
        while self.table_bytes > self.capacity {
            self.table_bytes -= self.table.pop_back().expect("it has bytes").bytes;
        }
    }
}

fn integer(input: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut value = usize::from(*input.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn string(input: &mut &[u8]) -> Option<Vec<u8>> {
    let is_coded = *input.first()? >= 0x80;
    let length = integer(input, 7)?;
    let bytes = input.split_off(..length)?;
    match is_coded {
        true => huffman::decode(bytes),
        false => Some(bytes.to_vec()),
    }
}

pub fn put_status(out: &mut Vec<u8>, status: StatusCode) {
    const STATUS_200: u8 = 8;
    if status == StatusCode::OK {
        return out.push(0x80 | STATUS_200);
    }
    out.push(STATUS_200);
    put_string(out, status.as_str().as_bytes());
}

pub fn put_header(out: &mut Vec<u8>, name: &HeaderName, value: &[u8]) {
    let index = match *name {
        CONTENT_ENCODING => 26,
        CONTENT_LENGTH => 28,
        CONTENT_TYPE => 31,
        DATE => 33,
        _ => 0,
    };
    put_integer(out, index, 4);
    if index == 0 {
        put_string(out, name.as_ref());
    }
    put_string(out, value);
}

fn put_string(out: &mut Vec<u8>, text: &[u8]) {
    put_integer(out, text.len(), 7);
    out.extend_from_slice(text);
}

fn put_integer(out: &mut Vec<u8>, value: usize, prefix_bits: u32) {
    let full = (1 << prefix_bits) - 1;
    out.push(value.min(full) as u8);
    let Some(mut rest) = value.checked_sub(full) else {
        return;
    };
    while rest >= 0x80 {
        out.push(0x80 | rest as u8);
        rest >>= 7;
    }
    out.push(rest as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decoded(decoder: &mut Decoder, block: &[u8]) -> Result<Vec<(Name, Bytes)>, Undecodable> {
        let mut fields = Vec::new();
        decoder.decode(block, |it| fields.push((it.name.clone(), it.value.clone())))?;
        Ok(fields)
    }

    #[test]
    fn what_is_written_reads_back_at_every_length() {
        assert_eq!(STATIC_FIELDS.len(), 61);
        let own = HeaderName::from_static("tidemark-revision");
        for name in [CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, DATE, own] {
            for length in (0..400).chain([16_510, 16_511, 100_000]) {
                let (value, mut block) = (Bytes::from(vec![b'v'; length]), Vec::new());
                put_header(&mut block, &name, &value);
                let fields = decoded(&mut Decoder::default(), &block);
                assert_eq!(fields, Ok(vec![(Name::Header(name.clone()), value)]));
            }
        }
    }

    #[test]
    fn the_table_forgets_its_oldest_fields_and_an_index_beyond_it_is_an_error() {
        let mut decoder = Decoder::default();
        // Room for two paths of two bytes, and then three of them.
        let block = b"\x3f\x2f\x44\x02/a\x44\x02/b\x44\x02/c";
        assert_eq!(decoded(&mut decoder, block).unwrap().len(), 3);
        let paths = ["/c", "/b"].map(|path| (Name::Path, path.into()));
        assert_eq!(decoded(&mut decoder, b"\xbe\xbf"), Ok(paths.into()));
        for bad in [
            &b"\xc0"[..],
            b"\x80",
            b"\x82\x20",
            b"\x3f\xff\x7f",
            b"\x44\x05/a",
        ] {
            assert_eq!(decoded(&mut decoder, bad), Err(Undecodable), "{bad:?}");
        }
    }
}
