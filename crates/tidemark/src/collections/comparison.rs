//! Compares the keys under two prefixes, so that a move leaves no write behind.

use std::cmp::Ordering;
use std::collections::VecDeque;

use anyhow::Context;
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::is_own;
use tidemark_mirror::ReadKeys;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::mvccpb::KeyValue;

use super::Store;
use crate::endpoints::explain;
use crate::pages::{PAGE_KEYS, Pages};

const MAX_NAMED: usize = 10;

/// Says how the keys under `to` differ from those under `from`, if they do. A `revision` of zero is
/// the latest.
pub async fn differences(
    store: &Store,
    from: &str,
    to: &str,
    revision: i64,
) -> anyhow::Result<Option<String>> {
    let mut originals = Keys::new(store, from, to, revision);
    let mut copies = Keys::new(store, to, from, revision);
    let (mut original, mut copy) = (originals.next().await?, copies.next().await?);
    let (mut count, mut named) = (0, String::new());
    loop {
        let (order, pair) = match (&original, &copy) {
            (None, None) => break,
            (Some(original), Some(copy)) if original.key <= copy.key => {
                (original.key.cmp(&copy.key), original)
            }
            (Some(original), None) => (Ordering::Less, original),
            (_, Some(copy)) => (Ordering::Greater, copy),
        };
        let flaw = match order {
            Ordering::Less => Some(format!("is only under {from}")),
            Ordering::Greater => Some(format!("is only under {to}")),
            Ordering::Equal => match &copy {
                Some(copy) if copy.value != pair.value => Some("has two values".into()),
                Some(copy) if copy.lease != pair.lease => Some("differs in its lease".into()),
                _ => None,
            },
        };
        count += usize::from(flaw.is_some());
        if let Some(flaw) = flaw.filter(|_| count <= MAX_NAMED) {
            named += &format!("\n  {} {flaw}", pair.key.escape_ascii());
        }
        if order.is_le() {
            original = originals.next().await?;
        }
        if order.is_ge() {
            copy = copies.next().await?;
        }
    }
    Ok(match count {
        0 => None,
        1 => Some(format!("One key differs:{named}")),
        _ => Some(format!("{count} keys differ, such as:{named}")),
    })
}

/// The users' keys under one prefix, in order and without that prefix.
struct Keys<'a> {
    store: &'a Store,
    prefix: &'a str,
    /// The other prefix, if it lies inside this one.
    nested: Option<&'a str>,
    page: VecDeque<KeyValue>,
    unread: Pages,
}

impl<'a> Keys<'a> {
    fn new(store: &'a Store, prefix: &'a str, other: &'a str, revision: i64) -> Self {
        let (key, range_end) = KeyRange::prefix(prefix.as_bytes()).to_etcd();
        Self {
            store,
            prefix,
            nested: other.starts_with(prefix).then_some(other),
            page: VecDeque::new(),
            unread: Pages::at_one_revision(RangeRequest {
                key,
                range_end,
                limit: PAGE_KEYS,
                revision,
                ..RangeRequest::default()
            }),
        }
    }

    async fn next(&mut self) -> anyhow::Result<Option<KeyValue>> {
        loop {
            while let Some(mut pair) = self.page.pop_front() {
                let is_nested = (self.nested).is_some_and(|it| pair.key.starts_with(it.as_bytes()));
                if !is_nested && !is_own(&pair.key) {
                    pair.key = pair.key.slice(self.prefix.len()..);
                    return Ok(Some(pair));
                }
            }
            let (store, prefix) = (self.store, self.prefix);
            let read = |request| async move {
                (store.range(request).await.map_err(explain))
                    .with_context(|| format!("cannot compare the keys under {prefix}"))
            };
            let Some(answer) = self.unread.next(read).await? else {
                return Ok(None);
            };
            self.page = answer.kvs.into();
        }
    }
}
