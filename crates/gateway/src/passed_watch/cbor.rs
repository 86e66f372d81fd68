//! Finds the ends and the members of CBOR items, without decoding them.

use ciborium_ll::{Decoder, Header};

/// A search for the end of one item, which goes on where it stopped when more of the item has come.
pub struct Search {
    /// Where the next header is.
    position: usize,
    /// How many more items have to begin.
    unread: usize,
}

impl Default for Search {
    fn default() -> Self {
        Self {
            position: 0,
            unread: 1,
        }
    }
}

impl Search {
    /// The length of the item that `stream` begins with, if all of it is there. One that does not state
    /// its lengths never ends. kube-apiserver writes none of those.
    pub fn length(&mut self, stream: &[u8]) -> Option<usize> {
        while self.unread > 0 {
            let (header, rest) = split_header(stream.get(self.position..)?)?;
            let (bytes, items) = match header {
                Header::Bytes(length) | Header::Text(length) => (length?, 0),
                Header::Array(count) => (0, count?),
                Header::Map(count) => (0, count?.checked_mul(2)?),
                Header::Tag(_) => (0, 1),
                _ => (0, 0),
            };
            self.position = stream.len() - rest.get(bytes..)?.len();
            self.unread = (self.unread - 1).saturating_add(items);
        }
        Some(std::mem::take(self).position)
    }
}

/// The string that lies under these names in nested maps.
pub fn string_at<'a>(mut item: &'a [u8], names: &[&str]) -> Option<&'a [u8]> {
    let skip = |item: &'a [u8]| item.get(Search::default().length(item)?..);
    loop {
        item = match (split_header(item)?, names) {
            ((Header::Tag(_), tagged), _) => tagged,
            ((Header::Bytes(length) | Header::Text(length), rest), []) => {
                return rest.get(..length?);
            }
            ((Header::Map(count), mut members), [name, inner @ ..]) => {
                for _ in 0..count? {
                    let value = skip(members)?;
                    if string_at(members, &[]) == Some(name.as_bytes()) {
                        return string_at(value, inner);
                    }
                    members = skip(value)?;
                }
                return None;
            }
            _ => return None,
        };
    }
}

fn split_header(item: &[u8]) -> Option<(Header, &[u8])> {
    let mut decoder = Decoder::from(item);
    Some((decoder.pull().ok()?, &item[decoder.offset()..]))
}
