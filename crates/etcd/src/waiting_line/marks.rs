//! Takes keys out of their lines whose calls have ended with their member.
//!
//! A key alone does not show whether its caller holds the lock or has failed. So a call that has to
//! wait writes a *mark* in the revision of its key, and deletes the mark before it reports success.
//! Nobody relies on a key that still has its mark, so any member may delete the two.
//!
//! In front of etcd nothing sweeps, because a client at etcd itself can take a key over without
//! writing it. There a mark only lets a retry that is cancelled give up the place.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::{Indexes, KeyRange, Revision, View};
use tidemark_kv::secrets::SECRETS;
use tidemark_net::{FlowId, Priority, threads};
use tidemark_proto::etcdserverpb::request_op::Request;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_128;

use super::{branch, delete, holder, transaction, written_at};
use crate::backend::{Authority, Backend, Store};
use crate::front::Front;

/// What the name of every mark starts with.
pub const MARKS: &str = "tidemark_waiting_";
/// How long a key may be first in line before its call has to delete the mark. A call that is
/// merely slower goes to the end of the line.
const TIME_TO_CLAIM: Duration = Duration::from_secs(3);

/// The name of the mark whose value is `key`. Anybody may read a mark, so a secret's key has none.
pub fn mark_of(key: &[u8]) -> Option<Bytes> {
    (!SECRETS.contains(key)).then(|| format!("{MARKS}{:032x}", xxh3_128(key)).into())
}

struct Mark {
    name: Bytes,
    key: Bytes,
    written: Revision,
}

/// On a member, deletes abandoned keys and their marks until it stops.
pub fn start_sweeping<B: Backend>(front: Arc<Front<B>>) {
    if let Authority::Local(store) = &front.authority {
        let (store, shutdown) = (store.clone(), front.shutdown.clone());
        threads::pool().spawn(shutdown.run_until_cancelled_owned(sweep(front, store)));
    }
}

async fn sweep<B: Backend>(front: Arc<Front<B>>, store: Arc<dyn Store>) {
    loop {
        let due = due_to_go(&front.view()).await;
        sleep(TIME_TO_CLAIM).await;
        for mark in due {
            let written = (front.view().head.get(&mark.name)).map(|it| it.mod_revision);
            if written == Some(mark.written) && evict(&*store, mark).await.is_err() {
                // The calls could not write either, so they get their time again.
                break;
            }
        }
    }
}

/// The marks of keys that are first in line, or that have been written or deleted since.
async fn due_to_go<I: Indexes>(view: &View<I>) -> Vec<Mark> {
    let mut holders = HashMap::new();
    let mut due = Vec::new();
    for mark in marks(view) {
        let written = view.head.get(&mark.key).map(|it| it.mod_revision);
        if written == Some(mark.written) {
            let slash = mark.key.iter().rposition(|&byte| byte == b'/');
            let line = mark.key.slice(..slash.map_or(0, |at| at + 1));
            if !holders.contains_key(&line) {
                holders.insert(line.clone(), holder(view, &KeyRange::prefix(&line)).await);
            }
            if holders[&line].as_ref().is_none_or(|it| *it.key != mark.key) {
                continue;
            }
        }
        due.push(mark);
    }
    due
}

fn marks<I: Indexes>(view: &View<I>) -> Vec<Mark> {
    let positions = view.head.positions(&KeyRange::prefix(MARKS.as_bytes()));
    let marks = view.head.records().slice(positions).map(|record| Mark {
        name: Bytes::copy_from_slice(&record.key),
        key: Bytes::copy_from_slice(&record.value.read()),
        written: record.mod_revision,
    });
    Vec::from_iter(marks.filter(|it| mark_of(&it.key).as_ref() == Some(&it.name)))
}

async fn evict(store: &dyn Store, mark: Mark) -> Result<(), tonic::Status> {
    let Mark { name, key, written } = mark;
    let key_if_unchanged = branch([written_at(key.clone(), written)], [delete(key)], []);
    let operations = [delete(name.clone()), Request::RequestTxn(key_if_unchanged)];
    let request = transaction([written_at(name, written)], operations)?;
    let flow = FlowId::SERVER.or_priority(Priority::URGENT);
    store.txn(flow, request).await?;
    Ok(())
}
