//! Finds the last readable version before a damaged value, whose labels and fields that value keeps.
//!
//! It is searched for in the key's history, unless it came along as a note: from another cache, or
//! from a store in which 0.5.0 wrote it. A partial object that the store has judged has an empty one.

use std::collections::HashMap;
use std::sync::Arc;

use tidemark_history::Key;
use tidemark_kube::{Decoded, LOST_VERSION, note_of};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::tidemark::v1::{ReplacedRequest, ReplacedResponse};

use super::source::Source;
use super::{Upstream, is_compacted};
use crate::barrier::Probed;
use crate::change::Change;
use crate::index::{Record, admit, admit_as};

/// Each damaged version on the way back costs a round trip to etcd, and the feed waits meanwhile.
const MAX_STEPS_BACK: usize = 1000;
const MAX_REMEMBERED_BYTES: usize = 32 << 20;

/// A value as [`tidemark_history::Value::replaced`] gives it.
type Replaced = Option<Arc<[u8]>>;

pub struct ReplacedVersions {
    /// It connects only once it is needed.
    source: Source,
    /// Each key's version that was completed last, so that a writer who keeps failing costs one search.
    completed: HashMap<Key, Arc<Record>>,
    /// Of all that has been put there.
    remembered_bytes: usize,
}

impl ReplacedVersions {
    pub fn new(upstream: &Arc<Upstream>, start: Probed) -> Self {
        Self {
            source: Source::new(upstream, start, upstream.members.preferred()),
            completed: HashMap::new(),
            remembered_bytes: 0,
        }
    }

    /// Completes each of `records`.
    pub async fn complete_all(&mut self, records: &mut [Arc<Record>]) {
        for record in records {
            self.complete(record, None).await;
        }
    }

    /// Whether the version before it would tell whom it concerns, or whether it is damaged at all.
    pub fn is_incomplete(record: &Record) -> bool {
        let is_partial = record.note.as_ref().is_some_and(Decoded::is_partial);
        could_be_anybodys(record)
            || (is_partial && note_of(&record.value, record.version).is_none())
    }

    /// Completes both versions of each change.
    pub async fn complete_changes(&mut self, changes: &mut [Change]) {
        for Change { record, previous } in changes {
            self.complete_change(record, previous).await;
        }
    }

    /// Completes a version and the one that it replaced, which spares it a search.
    pub async fn complete_change(
        &mut self,
        record: &mut Arc<Record>,
        previous: &mut Option<Arc<Record>>,
    ) {
        if let Some(previous) = previous {
            self.complete(previous, None).await;
        }
        self.complete(record, previous.as_ref()).await;
    }

    /// If `record` is damaged and lacks the version that it replaced, exchanges it for a copy that
    /// has it. `previous` is the key's version before it, if that is at hand.
    pub async fn complete(&mut self, record: &mut Arc<Record>, previous: Option<&Arc<Record>>) {
        if !Self::is_incomplete(record) {
            return;
        }
        if let Some(same) = self.held(record, 0) {
            *record = self.replacing(record, same.value.replaced().cloned());
            return;
        }
        let mut partial = None;
        let replaced = loop {
            // Boxed, so that this rare step adds nothing to the size of its callers' futures.
            match Box::pin(self.search(record.clone(), previous.cloned(), &mut partial)).await {
                Ok(replaced) => break replaced,
                Err(failure) if is_compacted(&failure) => break None,
                Err(failure) => {
                    Box::pin(self.source.move_on("read a replaced version", &failure)).await;
                }
            }
        };
        let replaced = match partial {
            Some(later) if is_object(&self.replacing(&later, replaced.clone())) => {
                Some((*later.value.read()).into())
            }
            _ => replaced,
        };
        *record = self.replacing(record, replaced);
        self.remembered_bytes += record.bytes();
        if self.remembered_bytes > MAX_REMEMBERED_BYTES {
            (self.completed, self.remembered_bytes) = (HashMap::new(), record.bytes());
        }
        self.completed.insert(record.key.clone(), record.clone());
    }

    /// `record` as it is with this note. An object that stays one keeps only an empty note, which
    /// spares the caches behind this one the same search.
    fn replacing(&self, record: &Record, replaced: Replaced) -> Arc<Record> {
        let with = |note| {
            let value = record.value.clone().replacing(Some(note));
            admit_as(&self.source.upstream.catalog(), record.into(), value)
        };
        let noted = with(replaced.unwrap_or_else(|| LOST_VERSION.into()));
        match is_object(&noted) {
            true => with(Arc::default()),
            false => noted,
        }
    }

    /// Goes back from `version` until it meets a good one, or one with a note. Whether a partial
    /// object is good depends on what that finds, so the latest of those is left in `partial`.
    async fn search(
        &mut self,
        mut version: Arc<Record>,
        mut previous: Option<Arc<Record>>,
        partial: &mut Option<Arc<Record>>,
    ) -> anyhow::Result<Replaced> {
        let mut earlier = Vec::new().into_iter();
        for step in 0..MAX_STEPS_BACK {
            // Such a version has been completed, as far as that was possible.
            if let Some(before) = previous.take().or_else(|| self.held(&version, 1)) {
                return Ok(as_replaced(&before));
            }
            // A note that came with the value has been of no use. Of `earlier`, only the last can have one.
            if version.value.replaced().is_none() && earlier.len() == 0 {
                // Most searches end after one step.
                let answer = self.ask_upstream(&version, step > 0).await?;
                if let Some(note) = answer.value.map(|it| Arc::from(&it[..]))
                    && !could_be_anybodys(&self.replacing(&version, Some(Arc::clone(&note))))
                {
                    return Ok(Some(note));
                }
                earlier = answer.earlier.into_iter();
            }
            let before = match earlier.next() {
                Some(sent) => Some(admit(&self.source.upstream.catalog(), (&sent).into())),
                None => self.read_before(&version).await?,
            };
            let Some(before) = before else {
                // It was created and changed in one revision.
                return Ok(Some(Arc::default()));
            };
            if !Self::is_incomplete(&before) {
                return Ok(as_replaced(&before));
            } else if is_object(&before) {
                partial.get_or_insert_with(|| before.clone());
            }
            version = before;
        }
        Ok(None)
    }

    /// A completed copy of the version that is `steps` before `version`.
    fn held(&self, version: &Record, steps: i64) -> Option<Arc<Record>> {
        let view = self.source.upstream.history.view();
        // While the mirror starts over, its old state stays published. Under another catalog, the
        // versions in that may have needed no note.
        let is_current = view.indexes.era == self.source.start.era
            && Arc::ptr_eq(&view.indexes.catalog, &self.source.upstream.catalog());
        let own = view.head.get(&version.key).filter(|_| is_current);
        let is_wanted = |held: &&Arc<Record>| {
            (held.create_revision, held.version + steps)
                == (version.create_revision, version.version)
        };
        let mut both = own.into_iter().chain(self.completed.get(&version.key));
        both.find(is_wanted).cloned()
    }

    /// etcd has no such call, which gives an empty answer.
    async fn ask_upstream(
        &mut self,
        version: &Record,
        wants_earlier: bool,
    ) -> anyhow::Result<ReplacedResponse> {
        let request = ReplacedRequest {
            key: version.key.to_vec().into(),
            mod_revision: version.mod_revision.0,
            wants_earlier,
        };
        let call = (self.source).call(|mut client| async move { client.replaced(request).await });
        let Some(answer) = call.await? else {
            return Ok(ReplacedResponse::default());
        };
        self.source.followed.revision_in(answer.header.as_ref())?;
        Ok(answer)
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
        let answer = source
            .patience
            .wait(client.range(super::own_request(request)))
            .await?;
        let answer = answer.into_inner();
        source.followed.revision_in(answer.header.as_ref())?;
        let before = answer.kvs.first();
        Ok(before.map(|before| admit(&source.upstream.catalog(), before.into())))
    }
}

fn could_be_anybodys(record: &Record) -> bool {
    record.note.as_ref().is_some_and(Decoded::could_be_anybodys)
}

fn is_object(record: &Record) -> bool {
    matches!(record.note, Some(Decoded::Object(_)))
}

/// The note of a damaged value that replaces `before`.
fn as_replaced(before: &Record) -> Replaced {
    match before.note {
        Some(Decoded::Malformed(_)) => note_of(&before.value, before.version).map(Into::into),
        _ => Some((*before.value.read()).into()),
    }
}
