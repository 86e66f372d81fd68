//! Packs the values that did not come packed, as those from etcd and from kube-apiserver, and those that
//! 0.7.0 packed with no base.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_history::{Indexes, Origin, Reader, Record, Revision, View};

/// A value is packed between one and two of these after it arrived.
const INTERVAL: Duration = Duration::from_millis(250);

/// Packs a history's values once their watchers have had them, until it is dropped. It keeps a thread
/// busy, so run it on the threads for heavy work.
pub async fn keep_packed<I: Indexes>(history: Reader<I>) -> Infallible {
    let mut packed = None;
    loop {
        let noticed = history.view().revision();
        tokio::time::sleep(INTERVAL).await;
        let records = unvisited(&history.view(), &mut packed, noticed);
        for record in records {
            if let Some(record) = record.upgrade() {
                record.value.pack();
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// The records since `visited` and up to `through` that await packing. They are held weakly, so that
/// packing keeps nothing alive.
fn unvisited<I: Indexes>(
    view: &View<I>,
    visited: &mut Option<(Origin<I::Note>, Revision)>,
    through: Revision,
) -> Vec<Weak<Record<I::Note>>> {
    let mut records = Vec::new();
    let if_due = |it: &Arc<Record<_>>| it.value.awaits_packing().then(|| Arc::downgrade(it));
    let through = through.clamp(view.floor, view.revision());
    let after = match visited.replace((view.origin(), through)) {
        Some((origin, after)) if origin == view.origin() && after >= view.floor => after,
        _ => {
            records.extend(view.head.records().iter().filter_map(if_due));
            view.floor
        }
    };
    for event in view.events(after, through) {
        records.extend(event.versions().filter_map(if_due));
    }
    records
}

#[cfg(test)]
mod tests {

    use tidemark_history::{History, HistoryId, Snapshot, ValueRef};

    use super::*;

    fn text(key: &str) -> String {
        format!("{key} and what every value says; ").repeat(100)
    }

    fn record(key: &str, revision: i64) -> Arc<Record> {
        Arc::new(Record {
            value: text(key).as_bytes().into(),
            version: 1,
            ..Record::tombstone(key.as_bytes().into(), Revision(revision))
        })
    }

    fn holding(record: &Arc<Record>) -> History {
        let state = Snapshot::from_sorted(record.mod_revision, [record.clone()]);
        History::new(HistoryId(1), state, ())
    }

    fn is_packed(record: &Record) -> bool {
        let key = str::from_utf8(&record.key).unwrap();
        assert_eq!(*record.value.read(), *text(key).as_bytes());
        ValueRef::Value(&record.value).if_packed(|_| ()).is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn loaded_written_and_reloaded_values_are_packed_but_not_at_once() {
        let [loaded, written, reloaded] =
            [("/a", 1), ("/b", 2), ("/c", 2)].map(|(key, at)| record(key, at));
        let mut history = holding(&loaded);
        tokio::spawn(keep_packed(history.reader()));
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(is_packed(&loaded));

        history.change(written.clone());
        history.publish();
        tokio::time::sleep(INTERVAL / 2).await;
        assert!(!is_packed(&written));
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(is_packed(&written));

        history.replace(holding(&reloaded));
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(is_packed(&reloaded));
    }

    #[tokio::test(start_paused = true)]
    async fn a_value_takes_no_less_room_for_resembling_another() {
        let [first, second] = [1, 2].map(|at| record("/a", at));
        let mut history = holding(&first);
        history.change(second.clone());
        history.publish();
        tokio::spawn(keep_packed(history.reader()));
        tokio::time::sleep(INTERVAL * 3).await;
        let alone = record("/a", 1);
        alone.value.pack();
        assert_eq!(
            [first, second].map(|it| it.value.held_len()),
            [alone.value.held_len(); 2]
        );
    }
}
