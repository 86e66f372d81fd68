//! The header fields of requests and responses, in HPACK.

use httlib_hpack::{Decoder, Encoder};
use http::StatusCode;

use crate::reader::http::{Head, PROTOBUF, Request};

// Positions in HPACK's static table.
const AUTHORITY: u32 = 1;
const METHOD_GET: u32 = 2;
const PATH: u32 = 4;
const SCHEME_HTTP: u32 = 6;
const SCHEME_HTTPS: u32 = 7;
const ACCEPT_ENCODING: u32 = 16;
const ACCEPT: u32 = 19;
const AUTHORIZATION: u32 = 23;
const STATIC_ENTRIES: u32 = 61;

/// What all requests on one connection say.
pub struct Origin {
    pub tls: bool,
    pub authority: Vec<u8>,
    pub authorization: Option<Vec<u8>>,
}

pub struct Fields {
    origin: Origin,
    encoder: Encoder<'static>,
    decoder: Decoder<'static>,
    /// The names in the server's table, the newest first. Each name only ever has one value.
    indexed: Vec<u32>,
    /// What the next block begins with, after the server has asked for a smaller table.
    table_update: Vec<u8>,
}

impl Fields {
    pub fn new(origin: Origin) -> Self {
        Self {
            origin,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            indexed: Vec::new(),
            table_update: Vec::new(),
        }
    }

    /// A server that wants less than the usual table gets requests that use none.
    pub fn limit_table(&mut self, bytes: u32) {
        if bytes < self.encoder.max_dynamic_size() {
            self.indexed.clear();
            (self.encoder)
                .update_max_dynamic_size(0, &mut self.table_update)
                .expect("zero can be encoded");
        }
    }

    /// Like other clients, this compresses all text and indexes the short fields that repeat, which
    /// decides what a request costs the server.
    pub fn encode(&mut self, request: &Request) -> Vec<u8> {
        let Self {
            origin, encoder, ..
        } = self;
        let mut block = std::mem::take(&mut self.table_update);
        block.reserve(request.path.len());
        let scheme = if origin.tls {
            SCHEME_HTTPS
        } else {
            SCHEME_HTTP
        };
        for index in [METHOD_GET, scheme] {
            (encoder.encode_indexed(index, &mut block)).expect("it is in the static table");
        }
        let fields = [
            (AUTHORITY, Some(&origin.authority[..]), true),
            (PATH, Some(request.path.as_bytes()), false),
            (AUTHORIZATION, origin.authorization.as_deref(), false),
            (
                ACCEPT,
                request.protobuf.then_some(PROTOBUF.as_bytes()),
                true,
            ),
            (ACCEPT_ENCODING, request.gzip.then_some(b"gzip"), true),
        ];
        for (name, value, repeats) in fields {
            let Some(value) = value else { continue };
            let encoded = match self.indexed.iter().position(|known| *known == name) {
                Some(age) => encoder.encode_indexed(STATIC_ENTRIES + 1 + age as u32, &mut block),
                None => {
                    let mut flags = Encoder::HUFFMAN_VALUE;
                    if repeats && encoder.max_dynamic_size() > 0 {
                        self.indexed.insert(0, name);
                        flags |= Encoder::WITH_INDEXING;
                    }
                    encoder.encode_indexed_name(name, value.to_vec(), flags, &mut block)
                }
            };
            encoded.expect("three short fields all stay in the table");
        }
        block
    }

    /// `None` if the block is not HPACK. Trailers have no status, and so no head.
    pub fn decode(&mut self, mut block: Vec<u8>) -> Option<Option<Head>> {
        let mut fields = Vec::with_capacity(block.len());
        self.decoder.decode_exact(&mut block, &mut fields).ok()?;
        let Some((_, status, _)) = fields.first().filter(|(name, ..)| name == b":status") else {
            return Some(None);
        };
        let fields = fields
            .iter()
            .map(|(name, value, _)| (&name[..], &value[..]));
        Some(Some(Head::new(
            StatusCode::from_bytes(status).ok()?,
            fields,
        )))
    }
}
