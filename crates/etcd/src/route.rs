//! The metadata that follows a request from server to server.

use std::str::FromStr;

use http::{HeaderMap, HeaderName, HeaderValue};
use tokio::time::Instant;
use tonic::Status;

const HOPS: &str = "tidemark-hops";
const FROM_MEMBER: &str = "tidemark-from-member";
const FROM_CACHE: &str = "tidemark-from-cache";
const HISTORY: &str = "tidemark-member-history";
const RUN: &str = "tidemark-run";
const OTHER_RUN: &str = "tidemark-other-run";
const SPARES_SECRETS: &str = "tidemark-spares-secrets";
const CLIENT: &str = "tidemark-client";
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
    /// A cache asks this for its own use. It is not passed on.
    pub from_cache: bool,
    /// The history that such a member keeps, or zero if it does not know yet. Only a member of
    /// that history may take the write.
    pub history: u64,
    /// The run of the server, or of its cluster, that the last cache trusts. No other may take the call,
    /// since a proxy can lead one connection to several, unless [`allow_runs`] adds it. Zero says nothing.
    pub run: u64,
    /// The first caller may not touch secrets, whatever the server that passed this on may do.
    pub spares_secrets: bool,
    /// Whose share of the server's resources it counts against, if not the caller's own.
    pub client: Option<u64>,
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
        let is_set = |name| headers.get(name).is_some_and(|value| value == "true");
        Ok(Self {
            needs_leader: is_set(HAS_LEADER),
            from_member: is_set(FROM_MEMBER),
            from_cache: is_set(FROM_CACHE),
            history: number(headers, HISTORY),
            run: number(headers, RUN),
            spares_secrets: is_set(SPARES_SECRETS),
            client: headers
                .contains_key(CLIENT)
                .then(|| number(headers, CLIENT)),
            hops,
            deadline: None,
        })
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
        for (name, id) in [(HISTORY, self.history), (RUN, self.run)] {
            if id != 0 {
                headers.insert(name, id.into());
            }
        }
        for (name, is_set) in [
            (HAS_LEADER, self.needs_leader),
            (FROM_MEMBER, self.from_member),
            (SPARES_SECRETS, self.spares_secrets),
        ] {
            if is_set {
                headers.insert(name, HeaderValue::from_static("true"));
            }
        }
    }
}

/// Lets the servers of `runs` take a request too.
pub fn allow_runs(headers: &mut HeaderMap, runs: impl Iterator<Item = u64>) {
    for run in runs.filter(|&run| run != 0) {
        headers.append(OTHER_RUN, run.into());
    }
}

/// What [`allow_runs`] has added.
pub fn allowed_runs(headers: &HeaderMap) -> impl Iterator<Item = u64> {
    (headers.get_all(OTHER_RUN).iter()).filter_map(|value| value.to_str().ok()?.parse().ok())
}

/// Zero if the header is missing or malformed.
fn number<N: FromStr + Default>(headers: &HeaderMap, name: &str) -> N {
    let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    headers.get(name).and_then(parse).unwrap_or_default()
}
