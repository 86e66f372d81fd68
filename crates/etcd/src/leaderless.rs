//! What a member without a leader does with a client's write.
//!
//! Raft refuses it at once, so that a cache can try another member. But no client of etcd repeats a write
//! after "no leader". So the write waits here for an election. The member may also be cut off from a store
//! that goes on, and etcd's Go client can be sent to its next endpoint, so that one waits only briefly.

use std::time::Duration;

use http::HeaderMap;
use tidemark_kv::Error;
use tidemark_net::{referral, was_not_taken};
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::delivery::DELIVERY_TIMEOUT;

/// etcd's Go client sends this header with every call.
const GO_CLIENT: &str = "client-api-version";
/// That client follows 100 referrals, so it keeps trying for as long as other clients wait.
const WAIT_BEFORE_REFERRAL: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(10);

/// A write that a client has sent straight to a member, and that may wait for a leader.
#[derive(Clone, Copy)]
pub struct DirectWrite {
    follows_referrals: bool,
}

impl DirectWrite {
    pub fn with(headers: &HeaderMap) -> Self {
        Self {
            follows_referrals: headers.contains_key(GO_CLIENT),
        }
    }

    /// Whether the member knows no leader, and does not pass its writes on.
    pub fn must_wait<B: Backend>(self, call: &Call<B>) -> bool {
        let Authority::Local(store) = &call.front.authority else {
            return false;
        };
        !store.hears_leader() && store.substitutes().is_none()
    }

    /// Returns once it [need not wait](Self::must_wait), or has waited long enough. The request must count
    /// against its connection meanwhile, as an unread one does.
    pub async fn await_leader<B: Backend>(self, call: &Call<B>) {
        if !self.must_wait(call) {
            return;
        }
        let patience = match self.follows_referrals {
            true => WAIT_BEFORE_REFERRAL,
            false => DELIVERY_TIMEOUT,
        };
        let deadline = Instant::now() + patience;
        while self.must_wait(call) && Instant::now() < deadline {
            sleep(POLL).await;
        }
    }

    /// The words in which the client gets `refusal`.
    pub fn reword(self, refusal: Status) -> Status {
        match self.follows_referrals && was_not_taken(&refusal) && Error::NoLeader.is(&refusal) {
            true => referral(),
            false => refusal,
        }
    }
}
