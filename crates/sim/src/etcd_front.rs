//! Makes a member answer as one of etcd does: with none of Tidemark's calls, headers or timelines, with
//! ids that a restore may keep, and with a Raft index that takes one entry for each revision.

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Router;
use axum::body::Body;
use bytes::{Buf, Bytes, BytesMut};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, Full};
use prost::{Message, encoding};
use tidemark_mirror::restores::NOTE_KEY;
use tidemark_proto::etcdserverpb::{
    AuthStatusResponse, Member, MemberListResponse, ResponseHeader, StatusResponse,
};
use tonic::Status;
use tower::ServiceExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::check::Revision;
use crate::elections::Link;
use crate::ledger::{FRAME_HEADER_BYTES, framed};
use crate::network::{Host, url};
use crate::servers::ETCD_PORT;

/// The calls that Tidemark adds for caches, and one that only etcd 3.7 has.
const UNKNOWN_CALLS: [&str; 4] = [
    "/tidemark.v1.Barrier/",
    "/tidemark.v1.Refill/",
    "/tidemark.v1.Slices/",
    "/etcdserverpb.KV/RangeStream",
];
const VERSION: &str = "3.6.9";
/// A new log's entries before its first write: a member, a leader, and that member's address.
const FIRST_ENTRIES: i64 = 3;
/// Every answer of etcd has its header there.
const HEADER_FIELD: u32 = 1;

/// A Raft log of etcd's. A restore begins a new one.
#[derive(Clone, Copy)]
pub struct EtcdLog {
    /// Its `--initial-cluster-token`, which decides the ids.
    pub token: u64,
    /// The revision that it began with.
    pub first_revision: Revision,
}

/// One member of such a log.
#[derive(Clone)]
struct Front {
    log: EtcdLog,
    host: Host,
    members: Range<Host>,
}

impl EtcdLog {
    pub const FIRST: Self = Self {
        token: 0,
        first_revision: 1,
    };

    /// The `routes` of the member on `host`, as etcd's. `members` are those on its command line.
    pub fn in_front_of(self, routes: Router, host: Host, members: Range<Host>) -> Router {
        let front = Front {
            log: self,
            host,
            members,
        };
        Router::new().fallback(async move |mut request: Request<Body>| {
            let path = request.uri().path().to_owned();
            if UNKNOWN_CALLS.iter().any(|it| path.starts_with(it)) {
                return Ok(Status::unimplemented("unknown service").into_http());
            }
            if path == "/etcdserverpb.Auth/AuthStatus" {
                return Ok(lack_of_users());
            }
            let headers = request.headers_mut();
            if !path.starts_with("/etcdserverpb.") || headers.contains_key("tidemark-from-member") {
                return routes.oneshot(request).await;
            }
            // etcd does not know zstd.
            headers.remove("grpc-accept-encoding");
            let names = headers
                .keys()
                .filter(|it| it.as_str().starts_with("tidemark-"));
            for name in Vec::from_iter(names.cloned()) {
                headers.remove(name);
            }
            let link: Link = (request.extensions_mut().remove()).expect("the server adds it");
            let names_note = Arc::new(AtomicBool::new(false));
            let request = request.map(|body| notice_note(body, names_note.clone()));
            let response = routes.oneshot(request).await?;
            let edit = move |message: &[u8]| {
                if path == "/etcdserverpb.KV/Range" {
                    link.saw_range(names_note.load(Relaxed), &decode(message));
                }
                front.edit(&link, &path, message)
            };
            Ok(response.map(|body| edit_messages(body, edit)))
        })
    }
}

/// Sets `is_named` once `request` has brought the note's key. A probe finds no key either, but begins no reading.
fn notice_note(request: Body, is_named: Arc<AtomicBool>) -> Body {
    Body::new(request.map_frame(move |frame| {
        let has_key = |data: &Bytes| data.windows(NOTE_KEY.len()).any(|it| it == NOTE_KEY);
        is_named.fetch_or(frame.data_ref().is_some_and(has_key), Relaxed);
        frame
    }))
}

impl Front {
    fn id(&self, hosts: Range<Host>, role: &str) -> u64 {
        xxh3_64(format!("{} {role} {hosts:?}", self.log.token).as_bytes())
    }

    fn member_id(&self, host: Host) -> u64 {
        self.id(host..host + 1, "member")
    }

    fn header(&self, own: ResponseHeader) -> ResponseHeader {
        ResponseHeader {
            cluster_id: self.id(self.members.clone(), "cluster"),
            member_id: self.member_id(self.host),
            timeline: 0,
            ..own
        }
    }

    fn edit(&self, link: &Link, path: &str, message: &[u8]) -> Vec<u8> {
        match path {
            "/etcdserverpb.Maintenance/Status" => {
                self.status(link, decode(message)).encode_to_vec()
            }
            "/etcdserverpb.Cluster/MemberList" => self.members(decode(message)).encode_to_vec(),
            _ => self.with_own_header(message),
        }
    }

    /// Any answer, with its other fields left as they are.
    fn with_own_header(&self, mut message: &[u8]) -> Vec<u8> {
        let mut edited = Vec::new();
        while !message.is_empty() {
            let field = message;
            let (number, kind) =
                encoding::decode_key(&mut message).expect("a member has encoded it");
            if number == HEADER_FIELD {
                let own =
                    ResponseHeader::decode_length_delimited(&mut message).expect("it is whole");
                encoding::message::encode(number, &self.header(own), &mut edited);
            } else {
                encoding::skip_field(kind, number, &mut message, Default::default())
                    .expect("it is whole");
                edited.extend(&field[..field.len() - message.len()]);
            }
        }
        edited
    }

    fn status(&self, link: &Link, own: StatusResponse) -> StatusResponse {
        let header = own.header.unwrap_or_default();
        link.saw_status(own.raft_term, header.revision);
        // A member that has yet to be filled is below the log's first revision.
        let index = (header.revision - self.log.first_revision + FIRST_ENTRIES).max(0) as u64;
        StatusResponse {
            header: Some(self.header(header)),
            version: VERSION.to_owned(),
            raft_index: index,
            raft_applied_index: index,
            ..own
        }
    }

    fn members(&self, own: MemberListResponse) -> MemberListResponse {
        let member = |host| Member {
            id: self.member_id(host),
            name: format!("etcd-{host}"),
            peer_ur_ls: vec![url(host, ETCD_PORT + 1)],
            client_ur_ls: vec![url(host, ETCD_PORT)],
            ..Member::default()
        };
        MemberListResponse {
            header: own.header.map(|it| self.header(it)),
            members: self.members.clone().map(member).collect(),
        }
    }
}

fn lack_of_users() -> Response<Body> {
    let message = Bytes::from(framed(&AuthStatusResponse::default().encode_to_vec()));
    let success = HeaderMap::from_iter([(Status::GRPC_STATUS, 0.into())]);
    let body = Full::new(message).with_trailers(ready(Some(Ok(success))));
    let response = Response::builder().header(CONTENT_TYPE, "application/grpc");
    response.body(Body::new(body)).expect("it is well formed")
}

fn decode<M: Message + Default>(message: &[u8]) -> M {
    M::decode(message).expect("a member has encoded it")
}

/// A gRPC `body` with each of its messages edited.
fn edit_messages(body: Body, edit: impl Fn(&[u8]) -> Vec<u8> + Send + 'static) -> Body {
    let mut unread = BytesMut::new();
    Body::new(body.map_frame(move |frame| {
        frame.map_data(|data| {
            unread.extend_from_slice(&data);
            let mut edited = BytesMut::new();
            while let Some(mut length) = unread.get(1..FRAME_HEADER_BYTES)
                && let end = FRAME_HEADER_BYTES + length.get_u32() as usize
                && end <= unread.len()
            {
                let frame = unread.split_to(end);
                edited.extend_from_slice(&framed(&edit(&frame[FRAME_HEADER_BYTES..])));
            }
            edited.freeze()
        })
    }))
}
