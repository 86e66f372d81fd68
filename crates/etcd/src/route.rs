//! The metadata that follows a request from cache to cache.

use http::HeaderMap;
use tonic::{Request, Status};

const HOPS: &str = "tidemark-hops";
const HAS_LEADER: &str = "hasleader";
/// No sensible chain of caches is this long, so a request that gets here is going round in circles.
const MAX_HOPS: u32 = 8;

/// The metadata that follows a request from cache to cache.
#[derive(Clone, Copy)]
pub struct Route {
    /// The client wants an error instead of a wait while there is no leader.
    pub needs_leader: bool,
    hops: u32,
}

impl Route {
    pub fn of(headers: &HeaderMap) -> Result<Self, Status> {
        let hops = headers
            .get(HOPS)
            .and_then(|hops| hops.to_str().ok()?.parse().ok())
            .unwrap_or(0);
        if hops > MAX_HOPS {
            return Err(Status::failed_precondition(
                "tidemark: the caches' upstreams form a cycle",
            ));
        }
        Ok(Self {
            needs_leader: headers
                .get(HAS_LEADER)
                .is_some_and(|wanted| wanted == "true"),
            hops,
        })
    }

    /// `message` as a request to the next server.
    pub fn onward<T>(self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        request.metadata_mut().insert(HOPS, (self.hops + 1).into());
        if self.needs_leader {
            request
                .metadata_mut()
                .insert(HAS_LEADER, "true".parse().expect("plain ASCII"));
        }
        request
    }
}
