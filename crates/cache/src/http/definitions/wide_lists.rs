//! Lets an edge's client go on from a list that a full cache has answered under a disputed meaning.
//!
//! That cache serves the watch or the next page only on the connection that listed, which all the edge's
//! clients share. So the edge remembers which of them listed, and over which connection.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Weak};

use http::HeaderMap;
use tidemark_history::Revision;
use tidemark_kube::{Freshness, Verb, WatchStart};
use tonic::transport::Channel;

use super::MAX_REMEMBERED_LISTS;
use crate::http::{Call, REVISION_HEADER};

/// The client's connection, a hash of its selector, and the revision. Another selector may have been
/// answered by the edge itself, under another meaning.
pub type WideList = (u64, u64, Revision);

impl Call {
    /// Call when a full cache has answered with `headers` over `channel`.
    pub fn note_wide_list(&self, headers: &HeaderMap, channel: &Arc<Channel>) {
        if matches!(self.read.verb, Verb::List { .. })
            && self.validity().is_ok_and(|it| it.is_disputed)
            && let Some(revision) = revision_in(headers)
        {
            let mut lists = self.api.definitions.wide_lists.lock();
            if lists.len() >= MAX_REMEMBERED_LISTS {
                lists.clear();
            }
            lists.insert(self.wide_list_at(revision), Arc::downgrade(channel));
        }
    }

    /// The connection over which the list came that this read goes on from, if it has to take the same.
    pub fn channel_of_list(&self) -> Option<Arc<Channel>> {
        let revision = self.continued_revision()?;
        let lists = self.api.definitions.wide_lists.lock();
        lists
            .get(&self.wide_list_at(revision))
            .and_then(Weak::upgrade)
    }

    /// Call if that connection has failed. The client's next attempt is told to list again.
    pub fn forget_wide_list(&self) {
        if let Some(revision) = self.continued_revision() {
            (self.api.definitions.wide_lists.lock()).remove(&self.wide_list_at(revision));
        }
    }

    fn continued_revision(&self) -> Option<Revision> {
        match self.read.verb {
            Verb::Watch {
                start: WatchStart::After(revision),
                ..
            }
            | Verb::List {
                freshness: Freshness::Exact(revision),
                ..
            } => Some(revision),
            _ => None,
        }
    }

    fn wide_list_at(&self, revision: Revision) -> WideList {
        let mut hasher = DefaultHasher::new();
        self.read.selector.hash(&mut hasher);
        (self.transfer.connection.id(), hasher.finish(), revision)
    }
}

fn revision_in(headers: &HeaderMap) -> Option<Revision> {
    let number = headers.get(REVISION_HEADER)?.to_str().ok()?;
    number.parse().ok().map(Revision)
}
