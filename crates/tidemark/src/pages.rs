//! Reads a range of keys page by page, in time that is in proportion to its keys.
//!
//! For each page, etcd visits every key up to the end of the range that was asked for. So a large range
//! is surveyed a stretch at a time, without its values, and each page names its own end.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};

use crate::client::revision_of;

/// The size of a page where nothing calls for another.
pub const PAGE_KEYS: i64 = 500;
/// So many requests go to the end of the range. Fewer would cost etcd memory, since before 3.7 it loads
/// the values of an answer even if only its keys are asked for.
const STRETCHES: i64 = 32;

pub struct Pages {
    /// Asks for the keys that are left. `None` after the last page.
    rest: Option<RangeRequest>,
    is_at_one_revision: bool,
    /// Where the next pages end.
    ends: VecDeque<Bytes>,
    /// Zero until the first page has counted the range.
    stretch_keys: i64,
}

impl Pages {
    /// The pages of `request`, whose `limit` is their size. If it names no revision, all are read at that
    /// of the first.
    pub fn at_one_revision(request: RangeRequest) -> Self {
        Self {
            is_at_one_revision: true,
            ..Self::at_latest_revisions(request)
        }
    }

    /// The same, but each is read at the latest revision, so that no compaction can end the reading.
    pub fn at_latest_revisions(request: RangeRequest) -> Self {
        Self {
            rest: Some(request),
            is_at_one_revision: false,
            ends: VecDeque::new(),
            stretch_keys: 0,
        }
    }

    /// The next page, or `None` after the last. There is at least one, and any may be empty.
    pub async fn next<F: Future<Output = anyhow::Result<RangeResponse>>>(
        &mut self,
        read: impl Fn(RangeRequest) -> F,
    ) -> anyhow::Result<Option<RangeResponse>> {
        let Some(rest) = &mut self.rest else {
            return Ok(None);
        };
        if self.ends.is_empty() && self.stretch_keys > rest.limit {
            let survey = read(RangeRequest {
                key: rest.key.clone(),
                range_end: rest.range_end.clone(),
                revision: rest.revision,
                limit: self.stretch_keys,
                keys_only: true,
                ..RangeRequest::default()
            });
            let stretch = survey.await?.kvs;
            let last_keys = stretch.chunks(rest.limit as usize).filter_map(<[_]>::last);
            self.ends = last_keys.map(|it| KeyRange::successor(&it.key)).collect();
        }
        let range_end = self.ends.front().unwrap_or(&rest.range_end).clone();
        let page = read(RangeRequest {
            range_end,
            ..rest.clone()
        });
        let page = page.await?;
        if self.is_at_one_revision && rest.revision == 0 {
            rest.revision = revision_of(page.header)?;
        }
        self.stretch_keys = self.stretch_keys.max(page.count / STRETCHES);
        let next_key = match page.kvs.last().filter(|_| page.more) {
            Some(last) => Some(KeyRange::successor(&last.key)),
            None => self.ends.pop_front(),
        };
        match next_key {
            Some(key) => rest.key = key,
            None => self.rest = None,
        }
        Ok(Some(page))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use futures::executor::block_on;
    use tidemark_kv::query::header;
    use tidemark_proto::mvccpb::KeyValue;

    use super::*;

    const PAGE: i64 = 10;

    /// Keys that are never deleted, each with the revision that made it.
    #[derive(Default)]
    struct Etcd {
        keys: RefCell<BTreeMap<Bytes, i64>>,
        visits: Cell<usize>,
    }

    impl Etcd {
        fn with_keys(count: usize) -> Self {
            let etcd = Self::default();
            (0..count).for_each(|nth| etcd.put(format!("/{nth:05}")));
            etcd
        }

        fn put(&self, key: String) {
            let mut keys = self.keys.borrow_mut();
            let revision = keys.len() as i64 + 1;
            keys.insert(key.into(), revision);
        }

        fn range(&self, request: &RangeRequest) -> RangeResponse {
            let keys = self.keys.borrow();
            let in_range = keys.range(request.key.clone()..request.range_end.clone());
            let existing = in_range.filter(|it| request.revision == 0 || *it.1 <= request.revision);
            let count = existing.clone().count();
            self.visits.set(self.visits.get() + count);
            let mut wanted = existing.filter(|it| *it.1 >= request.min_mod_revision);
            let kvs = (wanted.by_ref().take(request.limit as usize)).map(|(key, _)| KeyValue {
                key: key.clone(),
                ..KeyValue::default()
            });
            RangeResponse {
                header: header(tidemark_history::Revision(keys.len() as i64)),
                kvs: kvs.collect(),
                more: wanted.next().is_some(),
                count: count as i64,
            }
        }

        /// `meanwhile` runs after each request.
        fn read(&self, mut pages: Pages, meanwhile: impl Fn(&RangeRequest)) -> Vec<Bytes> {
            let read = |request| {
                let answer = self.range(&request);
                meanwhile(&request);
                std::future::ready(Ok(answer))
            };
            let mut keys = Vec::new();
            while let Some(page) = block_on(pages.next(read)).unwrap() {
                assert!(page.kvs.len() <= PAGE as usize);
                keys.extend(page.kvs.into_iter().map(|it| it.key));
            }
            keys
        }

        fn all(&self) -> Vec<Bytes> {
            self.keys.borrow().keys().cloned().collect()
        }
    }

    fn everything() -> RangeRequest {
        RangeRequest {
            key: "/".into(),
            range_end: "0".into(),
            limit: PAGE,
            ..RangeRequest::default()
        }
    }

    #[test]
    fn etcd_visits_each_key_a_bounded_number_of_times() {
        for count in [0, 1, 10, 11, 320, 352, 353, 999, 10_000] {
            let etcd = Etcd::with_keys(count);
            let keys = etcd.read(Pages::at_one_revision(everything()), |_| {});
            assert_eq!(keys, etcd.all());
            assert!(etcd.visits.get() <= 20 * count, "{:?}", etcd.visits);
        }
    }

    #[test]
    fn a_filter_leaves_out_only_its_own_keys() {
        let etcd = Etcd::with_keys(2000);
        let request = RangeRequest {
            min_mod_revision: 701,
            ..everything()
        };
        let keys = etcd.read(Pages::at_latest_revisions(request), |_| {});
        assert_eq!(keys, etcd.all()[700..]);
    }

    #[test]
    fn keys_that_are_written_after_a_survey_are_read_unless_the_revision_is_fixed() {
        for is_fixed in [true, false] {
            let etcd = Etcd::with_keys(1000);
            let (before, has_written) = (etcd.all(), Cell::new(false));
            let write_after_survey = |request: &RangeRequest| {
                if request.keys_only && !has_written.replace(true) {
                    (0..25).for_each(|nth| etcd.put(format!("/00015/{nth}")));
                    etcd.put("/last".into());
                }
            };
            let pages = match is_fixed {
                true => Pages::at_one_revision(everything()),
                false => Pages::at_latest_revisions(everything()),
            };
            let keys = etcd.read(pages, write_after_survey);
            assert!(has_written.get());
            assert_eq!(keys, if is_fixed { before } else { etcd.all() });
        }
    }
}
