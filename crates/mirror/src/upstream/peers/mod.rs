//! Passes stored keys between the caches in front of one etcd, so that etcd sends each byte once.
//!
//! The caches find and admit each other by their [`offers`] in etcd. A starting one [`take`]s its copy
//! and its [`past`] from those that [`give`], and [`audit`]s that copy afterwards. Each transfer obeys
//! [`super::transfer`]. See journal/read-once.md.

mod alarm;
mod audit;
mod credential;
mod give;
mod link;
mod offers;
mod past;
mod share;
mod take;
mod wire;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_net::Dialer;
use tidemark_proto::tidemark::v1::Offer;
use tokio_util::sync::CancellationToken;

pub use self::alarm::WrongCopyAlarm;
pub use self::audit::{Unchecked, audit_copy};
pub use self::give::SHARING_PATH;
use self::offers::Offers;
pub use self::offers::keep_offered;
pub use self::past::{PastGiver, PastGivers};
pub use self::share::Share;
pub use self::take::Taking;
use super::Upstream;
use super::refill::Rank;
use crate::{Era, Mirror, Peers};

/// How the other caches reach this one, and it them.
#[derive(Clone)]
pub struct PeerPort {
    /// That of the port on which it serves [`Mirror::sharing_service`], if it can be found out.
    pub url: Shared<BoxFuture<'static, Option<String>>>,
    /// It has the credentials of that port.
    pub dialer: Dialer,
    /// Whether such a port wants a client's certificate. That in front of kube-apiserver does not.
    pub shows_certificate: bool,
    /// Random, and drawn anew for each process.
    pub secret: [u8; 32],
}

impl std::fmt::Debug for PeerPort {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PeerPort")
    }
}

/// What a mirror knows of the other caches.
#[derive(Default)]
pub struct PeerCaches {
    offers: Offers,
    /// That of the copy which is under way.
    share: Mutex<Weak<Share>>,
    /// Those that have answered during the latest copy, and have not failed since.
    contacts: Mutex<BTreeMap<Rank, Contact>>,
    /// Cancelled once the first copy has heard from the others, or has stopped waiting for them.
    greeted: CancellationToken,
    /// Set for good once any cache's copy from them has been wrong.
    are_distrusted: AtomicBool,
}

#[derive(Clone)]
struct Contact {
    offer: Offer,
    /// Where its window began, if it had a whole copy.
    floor: Option<Revision>,
}

impl Upstream {
    /// Call when this cache `has_found` a wrong copy, or has heard that another has. It takes nothing from
    /// other caches any more, and resumes nobody from what it has served, which was up to `through`.
    pub async fn reject_copy(&self, era: Era, through: Revision, has_found: bool) {
        self.peers.are_distrusted.store(true, Relaxed);
        self.peers.contacts.lock().clear();
        self.restores.refuse_served(era, through, has_found).await;
        self.metrics.wrong_copies.inc_by(has_found.into());
    }

    /// Whether it notes in etcd where to cut a copy. Caches that share one would otherwise each survey all keys.
    pub fn keeps_cuts(&self) -> bool {
        self.settings.is_copy_awaited || self.peers.offers.was_written()
    }

    /// `None` unless this mirror may share data. Tidemark's own servers make each block once for all
    /// caches, and send it packed, so only etcd itself is spared.
    fn peer_port(&self) -> Option<&PeerPort> {
        let is_on_etcd = self.is_etcd_itself() && self.members.lead_to_etcd();
        let port = self.settings.peer_port.as_ref();
        port.filter(|_| is_on_etcd && self.settings.peers != Peers::Never)
    }
}

impl Mirror {
    /// Whether the operator has told it to share nothing with other caches, or one has given a wrong copy.
    pub fn has_peers_off(&self) -> bool {
        let upstream: &Arc<Upstream> = &self.upstream;
        upstream.settings.peers == Peers::Never || upstream.peers.are_distrusted.load(Relaxed)
    }

    /// The caches that had a whole copy as this one began its own. It waits a moment for their answers.
    pub async fn running_peers(&self) -> Vec<SocketAddr> {
        let peers = &self.upstream.peers;
        peers.greeted.cancelled().await;
        let contacts = peers.contacts.lock();
        let running = contacts.values().filter(|it| it.floor.is_some());
        Vec::from_iter(running.filter_map(|it| it.offer.url.split_once("://")?.1.parse().ok()))
    }
}
