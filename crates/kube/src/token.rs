//! Continue tokens: where the next page of a list starts.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use tidemark_history::{HistoryId, Revision};

use crate::status::Status;

const VERSION: u8 = 1;

/// A position in one snapshot. It holds nothing of the cache that issued it, so any cache can go
/// on from it. It holds no selector either: each page is selected and authorized afresh.
///
/// Encoded, it is base64url of a version byte, identity, revision, key and a CRC-32 of those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Continue {
    /// The identity of the store's history. In any other history the revision means nothing.
    pub identity: HistoryId,
    /// The revision of the first page.
    pub revision: Revision,
    /// The lowest key that the next page may hold.
    pub next_key: Vec<u8>,
}

impl Continue {
    /// The position just past `last_key`. It reveals no key that the client has not been sent.
    pub fn after(identity: HistoryId, revision: Revision, last_key: &[u8]) -> Self {
        Self {
            identity,
            revision,
            next_key: [last_key, b"\0"].concat(),
        }
    }

    /// The text that clients hand back.
    pub fn encode(&self) -> String {
        let mut bytes = vec![VERSION];
        bytes.extend(self.identity.0.to_be_bytes());
        bytes.extend(self.revision.0.to_be_bytes());
        bytes.extend(&self.next_key);
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(token: &str) -> Result<Self, Status> {
        let bytes = URL_SAFE_NO_PAD.decode(token).unwrap_or_default();
        Self::parse(&bytes).ok_or_else(|| {
            Status::bad_request("invalid continue token: it is damaged, or was not issued by this version of Tidemark")
        })
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let (identity, rest) = content.strip_prefix(&[VERSION])?.split_first_chunk()?;
        let (revision, next_key) = rest.split_first_chunk()?;
        let token = Self {
            identity: HistoryId(u64::from_be_bytes(*identity)),
            revision: Revision(i64::from_be_bytes(*revision)),
            next_key: next_key.to_vec(),
        };
        (crc32fast::hash(content) == u32::from_be_bytes(*checksum) && token.revision > Revision(0))
            .then_some(token)
    }
}
