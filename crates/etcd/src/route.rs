//! The metadata that follows a request from server to server.

use std::str::FromStr;

use http::{HeaderMap, HeaderName, HeaderValue};
use tidemark_kv::Position;
use tidemark_net::{Caller, FlowId, HOPS, write_flow};
use tokio::time::Instant;
use tonic::Status;

use crate::rights::{Rights, Writer};
use crate::upstream::Expected;

const FROM_MEMBER: &str = "tidemark-from-member";
const FROM_CACHE: &str = "tidemark-from-cache";
const HISTORY: &str = "tidemark-member-history";
const POSITION: &str = "tidemark-position";
const RUN: &str = "tidemark-run";
const SPARES_SECRETS: &str = "tidemark-spares-secrets";
const SPARES_RECORDS: &str = "tidemark-spares-records";
const CLIENT: &str = "tidemark-client";
const WRITER: &str = "tidemark-writer";
const HAS_LEADER: &str = "hasleader";
/// No sensible chain of caches is this long, so a request that gets here is going round in circles.
const MAX_HOPS: u32 = 8;

/// The metadata that follows a request from server to server.
#[derive(Clone, Copy, Default)]
pub struct Route {
    /// The client wants an error instead of a wait while there is no leader.
    pub needs_leader: bool,
    /// A member that is not serving passed this on, so no other member may pass it on again.
    pub from_member: bool,
    /// A cache asks this for its own use, or has chosen its revision.
    pub from_cache: bool,
    /// The history that such a member keeps, or zero if it does not know yet. Only a member of
    /// that history may take the write.
    pub history: u64,
    /// All that the last cache has seen. Only a server whose history contains it may take the call.
    pub position: Option<Position>,
    /// It is a serializable read, which a server that lags may answer. The next server is not told.
    pub may_be_stale: bool,
    /// It reads at a client's revision, or compares one, so it must not reach an etcd that may have used
    /// that twice. The next server is not told.
    pub names_revision: bool,
    /// In place of a position, the process that the last cache trusts. No other may take the call, since a
    /// proxy can lead one connection to several. Zero says nothing.
    pub run: u64,
    /// The first caller may not touch secrets, whatever the server that passed this on may do.
    pub spares_secrets: bool,
    /// Some caller on its way was no administrator, whatever the server that passed this on is.
    pub spares_records: bool,
    /// Whom the lists of writers are to judge, whichever server has passed this on.
    pub writer: Writer,
    /// Whose share of the server's resources it counts against, if not the caller's own.
    pub client: Option<u64>,
    /// The flow that the next server is told. This server's own is in its call.
    pub flow: Option<FlowId>,
    /// How many servers have passed it on.
    pub hops: u32,
    /// When the client stops waiting.
    pub deadline: Option<Instant>,
}

impl Route {
    pub fn of(headers: &HeaderMap) -> Result<Self, Status> {
        let hops: u32 = number(headers, HOPS);
        if hops > MAX_HOPS {
            return Err(Status::failed_precondition(
                "tidemark: the caches' upstreams form a cycle",
            ));
        }
        let position = headers.get(POSITION).map(|value| {
            let position = value.to_str().ok().and_then(|it| it.parse().ok());
            position.ok_or_else(|| Status::invalid_argument(format!("{POSITION} is malformed")))
        });
        let position = position.transpose()?;
        let is_set = |name| headers.get(name).is_some_and(|value| value == "true");
        Ok(Self {
            needs_leader: is_set(HAS_LEADER),
            from_member: is_set(FROM_MEMBER),
            from_cache: is_set(FROM_CACHE),
            history: number(headers, HISTORY),
            position,
            may_be_stale: false,
            names_revision: false,
            // 0.7.0 repeats a position's timeline in that header.
            run: position.map_or_else(|| number(headers, RUN), |_| 0),
            spares_secrets: is_set(SPARES_SECRETS),
            spares_records: is_set(SPARES_RECORDS),
            writer: Writer::from_header(headers.get(WRITER)),
            client: headers
                .contains_key(CLIENT)
                .then(|| number(headers, CLIENT)),
            flow: None,
            hops,
            deadline: None,
        })
    }

    /// Takes away what `caller`, who has sent this route, may not do.
    pub fn restrict_to(&mut self, caller: &Caller, may_change_keys: bool) -> Result<(), Status> {
        self.spares_secrets |= !caller.may_read_secrets();
        self.spares_records |= !caller.is_admin() && !caller.is_member();
        self.writer = match self.writer.claimed_by(caller) {
            Some(writer) => writer,
            None if !may_change_keys => Writer::named(caller.name()),
            None => {
                return Err(Status::permission_denied(format!(
                    "tidemark: {} writes as a cache, but its certificate lacks the group tidemark:caches: renew that with `tidemark certs --cache`",
                    caller.name()
                )));
            }
        };
        Ok(())
    }

    /// What the call may do.
    pub fn rights(&self) -> Rights {
        Rights {
            writer: self.writer,
            has_secrets: !self.spares_secrets,
            is_administrator: !self.spares_records && self.writer.keeps_own_keys(),
        }
    }

    /// This route, for a server that must have what is `expected`.
    pub fn expecting(self, expected: Expected) -> Self {
        let (position, run) = match expected {
            Expected::Nothing => (self.position, 0),
            Expected::Run(run) => (None, run),
            Expected::Position(it) if self.may_be_stale => (Some(it.identity.into()), 0),
            Expected::Position(position) => (Some(position), 0),
        };
        Self {
            position,
            run,
            ..self
        }
    }

    /// Adds this route to a request for the next server.
    pub fn write_to(self, headers: &mut HeaderMap) {
        headers.insert(HOPS, self.hops.into());
        if let Some(deadline) = self.deadline {
            crate::grpc::write_timeout(headers, deadline);
        }
        headers.extend(
            self.client
                .map(|client| (HeaderName::from_static(CLIENT), client.into())),
        );
        if let Some(writer) = self.writer.to_header() {
            headers.insert(WRITER, writer);
        }
        if let Some(flow) = self.flow {
            write_flow(headers, flow);
        }
        if let Some(position) = self.position {
            let value = HeaderValue::try_from(position.to_string());
            headers.insert(POSITION, value.expect("it is plain text"));
        }
        for (name, id) in [(HISTORY, self.history), (RUN, self.run)] {
            if id != 0 {
                headers.insert(name, id.into());
            }
        }
        for (name, is_set) in [
            (HAS_LEADER, self.needs_leader),
            (FROM_MEMBER, self.from_member),
            (FROM_CACHE, self.from_cache),
            (SPARES_SECRETS, self.spares_secrets),
            (SPARES_RECORDS, self.spares_records),
        ] {
            if is_set {
                headers.insert(name, HeaderValue::from_static("true"));
            }
        }
    }
}

/// Zero if the header is missing or malformed.
fn number<N: FromStr + Default>(headers: &HeaderMap, name: &str) -> N {
    let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    headers.get(name).and_then(parse).unwrap_or_default()
}
