//! The ledger: one key for each write, so that the end of a run shows what every revision was.
//!
//! Writers add their own entries. A cache also writes now and then, to move the store to a new revision
//! or to keep its note in etcd, and that write gets its entry here, on its way into a member.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::Router;
use axum::body::Body;
use http::Request;
use http_body_util::BodyExt;
use prost::Message;
use tidemark_kube::own_keys::OFFERS;
use tidemark_mirror::restores::NOTE_KEY;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};
use tower::ServiceExt;

use crate::check::{Ledger, Revision};

pub const LEDGER: &str = "/ledger/";
/// The part of the ledger that holds the caches' writes.
const ADVANCES: &str = "/ledger/advance/";
/// Beside the note and its offer, the only key that a cache may write by itself.
const ADVANCE_KEY: &[u8] = b"tidemark_advance_key";
/// A gRPC message follows a flag for compression, and its length.
pub const FRAME_HEADER_BYTES: usize = 5;

pub fn put(key: &str, value: Vec<u8>, lease: i64) -> RequestOp {
    let request = PutRequest {
        key: key.to_owned().into(),
        value: value.into(),
        lease,
        ..PutRequest::default()
    };
    RequestOp {
        request: Some(RequestPut(request)),
    }
}

/// A member's routes, with an entry added to each write of a cache. `boot` is unique to this start.
pub fn entering_advances(routes: Router, boot: u64) -> Router {
    let count = Arc::new(AtomicU64::new(0));
    Router::new().fallback(async move |mut request: Request<Body>| {
        if request.uri().path() == "/etcdserverpb.KV/Txn" {
            let body = std::mem::take(request.body_mut()).collect().await;
            *request.body_mut() = match body.map(|body| body.to_bytes()) {
                Ok(frame) => {
                    let entry = format!("{ADVANCES}{boot}-{}", count.fetch_add(1, Relaxed));
                    with_entry(&frame, &entry).map_or(frame.into(), Body::from)
                }
                Err(broken) => {
                    Body::from_stream(futures::stream::iter([Err::<Vec<u8>, _>(broken)]))
                }
            };
        }
        routes.oneshot(request).await
    })
}

/// `None` unless `frame` is a cache's own write.
fn with_entry(frame: &[u8], entry: &str) -> Option<Vec<u8>> {
    let mut txn = TxnRequest::decode(frame.get(FRAME_HEADER_BYTES..)?).ok()?;
    let [
        RequestOp {
            request: Some(RequestPut(write)),
        },
        ..,
    ] = &txn.success[..]
    else {
        return None;
    };
    // The checker dates each entry by its revision, so the rewrite after a restore is left undone.
    if write.ignore_value && txn.success.len() == 1 && txn.failure.is_empty() {
        return Some(framed(
            &TxnRequest {
                success: Vec::new(),
                ..txn
            }
            .encode_to_vec(),
        ));
    }
    let is_offer = write.key.starts_with(OFFERS.as_bytes());
    if write.key != ADVANCE_KEY && write.key != NOTE_KEY && !is_offer {
        return None;
    }
    txn.success.push(put(entry, Vec::new(), 0));
    Some(framed(&txn.encode_to_vec()))
}

/// `message` as gRPC sends it.
pub fn framed(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// The ledger among the `keys` of a state at `revision`, each with the revision of its last put.
pub fn among<'a>(
    keys: impl Iterator<Item = (&'a [u8], Revision)>,
    first_revision: Revision,
    revision: Revision,
) -> Ledger {
    let mut ledger = Ledger {
        first_revision,
        revision,
        ..Ledger::default()
    };
    for (key, put_at) in keys {
        let key = String::from_utf8_lossy(key);
        if key.starts_with(ADVANCES) {
            ledger.advances.insert(put_at);
        } else if let Some(number) = key.strip_prefix(LEDGER) {
            (ledger.writes).insert(put_at, number.parse().expect("a writer made the key"));
        }
    }
    ledger
}
