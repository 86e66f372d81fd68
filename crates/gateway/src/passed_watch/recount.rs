//! Counts the events of the revision that a watch resumes from.
//!
//! If that revision has several events for the watch, the client may have only some of them, and
//! kube-apiserver would skip the rest. So the watch is passed on as one from the revision before.
//! One event of the client's revision is one that it has. At a second it is told to list again.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::events::{from_type, revision_of};

/// What a watch that resumes from `revision` needs in order to be counted.
#[derive(Clone)]
pub struct Resume {
    pub revision: i64,
    /// Makes sure that the client's next list has a later revision. Then it gives the event
    /// "too old" as it would stand in a stream of this content type.
    pub expire: Arc<dyn Fn(&'static str, bool) -> BoxFuture<'static, Bytes> + Send + Sync>,
}

/// What becomes of one event.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The client has it.
    Drop,
    Send,
    /// It is the first one that the client gets of a table, and this is it with the table's columns.
    SendAs(Vec<u8>),
    /// The client has to list again.
    Expire,
    /// The same, as this error of kube-apiserver's own says.
    Fail,
}

pub struct Recount {
    revision: i64,
    has_counted_one: bool,
    is_over: bool,
    /// Only the first event of a table names its columns.
    columns: Option<Vec<u8>>,
}

impl Recount {
    pub fn new(revision: i64) -> Self {
        Self {
            revision,
            has_counted_one: false,
            is_over: false,
            columns: None,
        }
    }

    /// Takes each event in turn, without its framing.
    pub fn judge(&mut self, event: &[u8]) -> Verdict {
        if self.is_over {
            return Verdict::Send;
        }
        let is = |name: &str| from_type(event).is_some_and(|it| it.starts_with(name.as_bytes()));
        if is("ERROR") {
            return Verdict::Fail;
        }
        let Some(revision) = revision_of(event) else {
            return Verdict::Expire;
        };
        // An aggregated server may ignore the revision that it is given, and then skips nothing.
        let is_replayed = revision < self.revision && !is("BOOKMARK");
        self.is_over = revision > self.revision || is_replayed;
        let is_counted = revision == self.revision && !is("BOOKMARK");
        if is_counted && std::mem::replace(&mut self.has_counted_one, true) {
            return Verdict::Expire;
        }
        // An earlier bookmark would take the client back to before an event that it has.
        if is_counted || revision < self.revision && !is_replayed {
            let columns = || Some(event[columns_of(event)?].to_vec());
            self.columns = self.columns.take().or_else(columns);
            return Verdict::Drop;
        }
        let with_columns = self.columns.take().and_then(|columns| {
            let place = columns_of(event)?;
            Some([&event[..place.start], &columns, &event[place.end..]].concat())
        });
        with_columns.map_or(Verdict::Send, Verdict::SendAs)
    }
}

/// Where the event of a table has its columns, or a null. Tables come only in JSON.
fn columns_of(event: &[u8]) -> Option<Range<usize>> {
    const NAME: &[u8] = br#""columnDefinitions":"#;
    let parsed: Value = serde_json::from_slice(event).ok()?;
    (parsed["object"]["kind"] == "Table").then_some(())?;
    let start = memchr::memmem::find(event, NAME)? + NAME.len();
    let mut values = serde_json::Deserializer::from_slice(&event[start..]).into_iter();
    let IgnoredAny = values.next()?.ok()?;
    Some(start..start + values.byte_offset())
}
