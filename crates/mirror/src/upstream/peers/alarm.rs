//! The key by which a cache that has found a wrong copy stops all others.
//!
//! It lies under the prefix, so it reaches each cache in order with the objects. However late a cache is, it
//! therefore serves its copy at no later revision. See journal/bugs/dead_giver_list_is_resumed.md.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_kube::own_keys::wrong_copy_key;
use tidemark_proto::etcdserverpb::PutRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;

use super::offers::call;
use crate::change::Change;
use crate::upstream::Upstream;

pub struct WrongCopyAlarm {
    key: Bytes,
}

impl WrongCopyAlarm {
    pub fn new(upstream: &Upstream) -> Self {
        let key = wrong_copy_key(&upstream.settings.prefix).into();
        Self { key }
    }

    /// Returns the revision of the write. If that fails, the others still hear it from the note.
    pub async fn raise(&self, upstream: &Upstream) -> Option<Revision> {
        let request = PutRequest {
            key: self.key.clone(),
            ..PutRequest::default()
        };
        let written = call(upstream, async |it| KvClient::new(it).put(request).await).await;
        let written = written
            .inspect_err(|why| tracing::warn!("cannot tell the other caches at once: {why:#}"));
        Some(Revision(written.ok()?.header?.revision))
    }

    /// The revision at which one of `changes` raises it.
    pub fn raised_in(&self, changes: &[Change]) -> Option<Revision> {
        let mut records = changes.iter().map(|it| &it.record);
        let raising = records.rfind(|it| it.key[..] == self.key[..] && !it.is_tombstone());
        raising.map(|it| it.mod_revision)
    }
}
