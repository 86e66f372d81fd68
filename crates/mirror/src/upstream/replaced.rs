//! Finds the last readable version before a damaged value, whose labels and fields that value keeps.
//!
//! Tidemark's own blocks bring it along. This is for values that came over etcd's calls, or from a
//! server that notes none.

use std::collections::HashMap;
use std::sync::Arc;

use tidemark_history::{Key, Revision};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::tidemark::v1::ReplacedRequest;

use super::source::Source;
use super::{Upstream, is_compacted, revision_in};
use crate::barrier::Probed;
use crate::change::Change;
use crate::index::{Record, admit, admit_as};

/// Each damaged version on the way back costs a round trip to etcd, and the feed waits meanwhile.
const MAX_STEPS_BACK: usize = 1000;
const MAX_REMEMBERED_KEYS: usize = 256;

/// A value as [`tidemark_history::Value::replaced`] gives it.
type Replaced = Option<Arc<[u8]>>;

pub struct ReplacedVersions {
    /// It connects only once it is needed.
    source: Source,
    /// The latest result for each key, so that a writer who keeps failing costs one search.
    found: HashMap<Key, (Revision, Replaced)>,
}

impl ReplacedVersions {
    pub fn new(upstream: &Arc<Upstream>, start: Probed) -> Self {
        Self {
            source: Source::new(upstream, start, upstream.members.preferred()),
            found: HashMap::new(),
        }
    }

    /// Completes each of `records`.
    pub async fn complete_all(&mut self, records: &mut [Arc<Record>]) {
        for record in records {
            self.complete(record, None).await;
        }
    }

    /// Completes both versions of each change.
    pub async fn complete_changes(&mut self, changes: &mut [Change]) {
        for Change { record, previous } in changes {
            if let Some(previous) = previous {
                self.complete(previous, None).await;
            }
            self.complete(record, previous.as_ref()).await;
        }
    }

    /// If `record` is damaged and lacks the version that it replaced, exchanges it for a copy that
    /// has it. `previous` is the key's version before it, if that is at hand.
    pub async fn complete(&mut self, record: &mut Arc<Record>, previous: Option<&Arc<Record>>) {
        if !is_damaged(record) || record.version == 1 || record.value.replaced().is_some() {
            return;
        }
        let replaced = loop {
            // Boxed, so that this rare step adds nothing to the size of its callers' futures.
            match Box::pin(self.search(record.clone(), previous.cloned())).await {
                Ok(replaced) => break replaced,
                Err(failure) if is_compacted(&failure) => break None,
                Err(failure) => {
                    Box::pin(self.source.move_on("read a replaced version", &failure)).await;
                }
            }
        };
        if self.found.len() >= MAX_REMEMBERED_KEYS {
            self.found.clear();
        }
        let result = (record.mod_revision, replaced.clone());
        self.found.insert(record.key.clone(), result);
        let value = record.value.clone().replacing(replaced);
        *record = admit_as(&self.source.upstream.catalog, (&**record).into(), value);
    }

    /// Goes back from the damaged `version` until it meets a readable one, or one with a note.
    async fn search(
        &mut self,
        mut version: Arc<Record>,
        mut previous: Option<Arc<Record>>,
    ) -> anyhow::Result<Replaced> {
        for _ in 0..MAX_STEPS_BACK {
            if let Some((revision, replaced)) = self.found.get(&version.key)
                && *revision == version.mod_revision
            {
                return Ok(replaced.clone());
            }
            if let Some(same) = self.held(&version, 0) {
                return Ok(same.value.replaced().cloned());
            }
            version = match previous.take().or_else(|| self.held(&version, 1)) {
                Some(before) => before,
                None => match self.noted_upstream(&version).await? {
                    Some(replaced) => return Ok(Some(replaced)),
                    None => match self.read_before(&version).await? {
                        Some(before) => before,
                        // It was created and changed in one revision.
                        None => return Ok(Some(Arc::default())),
                    },
                },
            };
            if !is_damaged(&version) {
                return Ok(Some((*version.value.read()).into()));
            } else if let Some(replaced) = version.value.replaced() {
                return Ok(Some(replaced.clone()));
            } else if version.version == 1 {
                return Ok(Some(Arc::default()));
            }
        }
        Ok(None)
    }

    /// The mirror's own copy of the version that is `steps` before `version`.
    fn held(&self, version: &Record, steps: i64) -> Option<Arc<Record>> {
        let view = self.source.upstream.history.view();
        let is_wanted = |held: &&Arc<Record>| {
            view.indexes.era == self.source.start.era
                && (held.create_revision, held.version + steps)
                    == (version.create_revision, version.version)
        };
        view.head.get(&version.key).filter(is_wanted).cloned()
    }

    async fn noted_upstream(&mut self, version: &Record) -> anyhow::Result<Replaced> {
        let request = ReplacedRequest {
            key: version.key.to_vec().into(),
            mod_revision: version.mod_revision.0,
        };
        let call = (self.source).call(|mut client| async move { client.replaced(request).await });
        let Some(answer) = call.await? else {
            return Ok(None);
        };
        revision_in(answer.header.as_ref(), self.source.start.identity)?;
        Ok(answer.value.map(|value| value[..].into()))
    }

    async fn read_before(&mut self, version: &Record) -> anyhow::Result<Option<Arc<Record>>> {
        let request = RangeRequest {
            key: version.key.to_vec().into(),
            revision: version.mod_revision.0 - 1,
            serializable: true,
            ..RangeRequest::default()
        };
        let source = &mut self.source;
        let mut client =
            KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
        let answer = source.patience.wait(client.range(request)).await?;
        let answer = answer.into_inner();
        revision_in(answer.header.as_ref(), source.start.identity)?;
        let before = answer.kvs.first();
        Ok(before.map(|before| admit(&source.upstream.catalog, before.into())))
    }
}

fn is_damaged(record: &Record) -> bool {
    record.note.as_ref().is_some_and(|it| it.is_damaged())
}
