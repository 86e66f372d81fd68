//! Keeps a watch or a paged list from going on under another definition than it began with.
//!
//! A revision says nothing of the definition that it was served under, and a cache keeps nothing on
//! disk. So the caches keep a [`Record`] in one key of the store, which each reads once a second.
//! A cache hands out, and goes on from, only revisions that its [`Lease`] on that knowledge covers.

mod follow;
mod lease;
mod record;
mod wide_lists;

use std::collections::{HashMap, HashSet};
use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kube::{Catalog, CollectionId, Meaning, Status, Verb, WatchStart};
use tidemark_mirror::{Era, Mirror, Need};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tonic::transport::Channel;

use self::lease::Lease;
use self::record::Validity;
use self::wide_lists::WideList;
use super::{Call, HttpApi};
use crate::gateway::DEFAULTS_KEY_PREFIX;
use crate::timing::BACKFILL_TIMEOUT;

/// The tenant follows. The key has no slash, so it lies in no collection. The 1 is the record's format.
const KEY_PREFIX: &str = "tidemark_definitions1";
const MAX_REMEMBERED_LISTS: usize = 100_000;
const STILL_COMPARING: &str =
    "the cache is still comparing its collections with those of other caches";

pub struct Definitions {
    key: Bytes,
    own: Vec<Meaning>,
    /// Whether the cache records its meanings before a client asks for them. One that declares
    /// nothing may be there only for etcd's clients, and another prefix than the tenant's may be mistyped.
    takes_part_from_start: bool,
    knowledge: watch::Sender<Knowledge>,
    pub(super) lease: Lease,
    /// Whether a read has been asked for, and not refused for a wrong prefix.
    is_used: AtomicBool,
    /// Whether any of the limits is unheard. Every write of a watcher reads it, so it takes no lock.
    has_unheard: AtomicBool,
    /// Whether the store refused the last read of the record.
    is_denied: AtomicBool,
    /// A client waits for the next look at the record.
    wanted: Notify,
    /// The lists under a disputed meaning, each with its connection. Only
    /// those are known to be ours.
    listed: Mutex<HashSet<(u64, CollectionId, Era, Revision)>>,
    /// The same for an edge's lists that full caches have answered, each with the way there.
    wide_lists: Mutex<HashMap<WideList, Weak<Channel>>>,
}

enum Knowledge {
    /// The record has not been read, or has other meanings and does not know of ours.
    None,
    /// Caches with another meaning must notice ours before we serve under it. By then a meaning that
    /// has no caches left has been dropped too.
    Announcing,
    /// The positions in `own` that do not hold for every revision.
    Limits(Vec<(usize, Validity)>),
}

impl Knowledge {
    fn limits(&self) -> Option<&[(usize, Validity)]> {
        match self {
            Self::Limits(limits) => Some(limits),
            Self::None | Self::Announcing => None,
        }
    }
}

impl Definitions {
    /// The keys of `catalog` lie under `root`, and those of the tenant's first caches under `tenant`.
    pub fn new(tenant: &str, root: &str, catalog: &Catalog) -> Self {
        let own = catalog.meanings(tenant);
        let [tenant, root] = [tenant, root].map(|it| it.trim_end_matches('/'));
        Self {
            key: key_of(tenant),
            takes_part_from_start: root == tenant && !own.iter().all(Meaning::is_built_in),
            knowledge: watch::Sender::new(Knowledge::None),
            lease: Lease::new(tidemark_net::time_suspended),
            is_used: AtomicBool::new(false),
            has_unheard: AtomicBool::new(false),
            is_denied: AtomicBool::new(false),
            wanted: Notify::new(),
            own,
            listed: Mutex::default(),
            wide_lists: Mutex::default(),
        }
    }

    fn are_known(&self) -> bool {
        self.knowledge.borrow().limits().is_some()
    }

    /// Whether a read would have to wait for more than one read of the record.
    pub fn hold_up_reads(&self) -> bool {
        !self.are_known() && self.takes_part_from_start
    }

    /// Why the cache can serve no read, if it may not read the record.
    pub fn denial(&self) -> Option<String> {
        let key = String::from_utf8_lossy(&self.key);
        (self.is_denied.load(Relaxed)).then(|| {
            format!("the store denies the cache the key {key:?}: let its user read and write that")
        })
    }

    /// Unless it does, a cache writes nothing, disputes nothing, and earns no lease in a dispute.
    fn takes_part(&self, mirror: &Mirror) -> bool {
        let refuses_reads = mirror.has_wrong_prefix() || mirror.misses_objects();
        self.takes_part_from_start || self.is_used.load(Relaxed) && !refuses_reads
    }

    fn publish(&self, limits: Vec<(usize, Validity)>) {
        let before = self
            .knowledge
            .send_replace(Knowledge::Limits(limits.clone()));
        self.has_unheard.store(has_unheard(&limits), SeqCst);
        let is_new = |limit: &&_| before.limits().is_none_or(|it| !it.contains(*limit));
        for (position, _) in limits
            .iter()
            .filter(is_new)
            .filter(|(_, it)| it.is_disputed && !it.is_unheard)
        {
            tracing::warn!(
                name = self.own[*position].name,
                "another cache defines this differently, so its watchers have to list again instead of resuming; give every cache the same --collections and --prefix, or each tenant its own --tenant"
            );
        }
        if before.limits().is_some_and(has_dispute) && !has_dispute(&limits) {
            *self.listed.lock() = HashSet::new();
            *self.wide_lists.lock() = HashMap::new();
        }
    }
}

/// `tenant` has no slash at its end, so only the keys of tenants with an underscore end in one.
fn key_of(tenant: &str) -> Bytes {
    let name = match tenant.contains('_') {
        true => tenant.replace('%', "%25").replace('_', "%5F") + "_",
        false => tenant.to_owned(),
    };
    format!("{KEY_PREFIX}{}", name.replace('/', "_")).into()
}

fn has_dispute(limits: &[(usize, Validity)]) -> bool {
    limits.iter().any(|(_, validity)| validity.is_disputed)
}

fn has_unheard(limits: &[(usize, Validity)]) -> bool {
    limits.iter().any(|(_, validity)| validity.is_unheard)
}

impl HttpApi {
    /// Whether caches write `key` by themselves. It then holds none of the users' data.
    pub fn is_own_key(key: &[u8]) -> bool {
        let is_record = |prefix: &str| key.starts_with(prefix.as_bytes()) && !key.contains(&b'/');
        *key == *Self::ADVANCE_KEY
            || *key == *tidemark_mirror::restores::NOTE_KEY
            || is_record(KEY_PREFIX)
            || is_record(DEFAULTS_KEY_PREFIX)
    }
}

impl Call {
    /// Waits until the cache may hand out revisions at all.
    pub async fn wait_for_definitions(&self) -> Result<(), Status> {
        let definitions = &self.api.definitions;
        if !definitions.are_known() {
            // Boxed, because few reads get here and all would pay for its size.
            Box::pin(self.wait_for_first_knowledge()).await?;
        } else if !definitions.is_used.load(Relaxed) {
            definitions.is_used.store(true, Relaxed);
        }
        // A resume is told that it is too old, whichever cache its client lists at next.
        match self.read.verb {
            Verb::Watch {
                start: WatchStart::After(_),
                ..
            } => Ok(()),
            _ => self.require_heard(),
        }
    }

    fn require_heard(&self) -> Result<(), Status> {
        let definitions = &self.api.definitions;
        if definitions.has_unheard.load(SeqCst) && self.validity()?.is_unheard {
            return Err(self.retry_later(format!(
                "the cache cannot record its definition of {}: the store is full or read-only, or denies it the key {:?}",
                self.read.collection().resource(),
                String::from_utf8_lossy(&definitions.key),
            )));
        }
        Ok(())
    }

    async fn wait_for_first_knowledge(&self) -> Result<(), Status> {
        // A cache that cannot serve at all has a better reason to give. A stale view may not give
        // a consistent read one that no longer holds.
        match self.read.verb.is_consistent() {
            true => self.fresh_view(Need::Changes).await?,
            false => self.any_view(Need::Changes).await?,
        };
        self.api.definitions.is_used.store(true, Relaxed);
        self.wait_for_look(|knowledge| knowledge.limits().is_some())
            .await
    }

    /// Whether the client may be sent `revision`, since no cache with another meaning would go on from it.
    pub fn is_cleared(&self, revision: Revision) -> bool {
        self.is_covered(revision) && self.require_heard().is_ok()
    }

    /// Waits for [`Call::is_cleared`], unless that will take long.
    pub async fn wait_until_cleared(&self, revision: Revision) -> Result<(), Status> {
        self.wait_until_covered(revision).await?;
        self.require_heard()
    }

    /// Whether the cache's knowledge of the record holds at `revision`.
    fn is_covered(&self, revision: Revision) -> bool {
        self.shown.is_some() || (self.api.definitions.lease).covers(&self.api.mirror, revision)
    }

    /// Waits for [`Call::is_covered`]. It fails if the cache's meanings have been dropped meanwhile.
    async fn wait_until_covered(&self, revision: Revision) -> Result<(), Status> {
        if self.is_covered(revision) {
            return Ok(());
        }
        let is_settled = |it: &Knowledge| it.limits().is_none() || self.is_covered(revision);
        Box::pin(self.wait_for_look(is_settled)).await?;
        match self.is_covered(revision) {
            true => Ok(()),
            false => Err(self.retry_later(STILL_COMPARING)),
        }
    }

    async fn wait_for_look(&self, is_enough: impl Fn(&Knowledge) -> bool) -> Result<(), Status> {
        let definitions = &self.api.definitions;
        let mut knowledge = definitions.knowledge.subscribe();
        let waiting = knowledge.wait_for(|it| {
            let is_enough = is_enough(it);
            if !is_enough {
                definitions.wanted.notify_one();
            }
            is_enough
        });
        let outcome = timeout(BACKFILL_TIMEOUT, waiting);
        self.hold(async { outcome.await.map(drop).or(Err(STILL_COMPARING)) })
            .await
    }

    /// Call before the client is sent a list at `revision`.
    pub async fn hand_out(&self, revision: Revision) -> Result<(), Status> {
        self.wait_until_cleared(revision).await?;
        if self.validity()?.is_disputed {
            let mut listed = self.api.definitions.listed.lock();
            if listed.len() >= MAX_REMEMBERED_LISTS {
                listed.clear();
            }
            listed.insert(self.list_at(revision));
        }
        Ok(())
    }

    /// Fails if the client may have been served `revision` under another definition.
    pub async fn require_same_definition(&self, revision: Revision) -> Result<(), Status> {
        self.wait_until_covered(revision).await?;
        let validity = self.validity()?;
        let is_ours = !validity.is_disputed || self.has_listed(revision);
        match revision >= validity.since && is_ours {
            true => Ok(()),
            false => Err(Status::expired(format!(
                "too old resource version: {revision} may have been served under another definition of {}",
                self.read.collection().resource()
            ))),
        }
    }

    fn has_listed(&self, revision: Revision) -> bool {
        (self.api.definitions.listed.lock()).contains(&self.list_at(revision))
    }

    fn list_at(&self, revision: Revision) -> (u64, CollectionId, Era, Revision) {
        (
            self.transfer.connection.id(),
            self.read.collection().id,
            self.api.mirror.era(),
            revision,
        )
    }

    fn validity(&self) -> Result<Validity, Status> {
        let Definitions { own, knowledge, .. } = &self.api.definitions;
        let mut combined = Validity::default();
        if self.shown.is_some() {
            return Ok(combined);
        }
        let knowledge = knowledge.borrow();
        let limits = knowledge.limits();
        for (position, validity) in limits.ok_or_else(|| self.retry_later(STILL_COMPARING))? {
            if own[*position].concerns(&self.read.selector) {
                combined.is_unheard |= validity.is_unheard;
                combined.since = combined.since.max(validity.since);
                combined.is_disputed |= validity.is_disputed;
            }
        }
        Ok(combined)
    }
}

#[test]
fn no_two_tenants_share_a_key() {
    let catalog = Catalog::new("/registry/", "").unwrap();
    let key = |tenant| Definitions::new(tenant, tenant, &catalog).key;
    assert_eq!(key("/registry/"), "tidemark_definitions1_registry");
    assert_eq!(key("/team/a%"), "tidemark_definitions1_team_a%");
    assert_eq!(key("/team_a"), key("/team_a/"));
    let tenants = [
        "/a/b/c", "/a_b/c", "/a/b_c", "/a_b_c", "_a/b/c", "/a%5Fb/c", "/a%5Fb_c", "/a/b/c_",
    ];
    let keys = HashSet::from(tenants.map(key));
    assert_eq!(keys.len(), tenants.len());
    assert!(keys.iter().all(|key| HttpApi::is_own_key(key)));
}
