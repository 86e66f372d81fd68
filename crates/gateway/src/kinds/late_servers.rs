//! Finds the kube-apiservers that have not heard of a CRD's last change, and so still show the old form.
//!
//! A kube-apiserver learns of CRDs from its own watch cache, which a list at revision 0 shows. That tells
//! of every change, also of one that leaves [the schema](super::schema) as it is.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::definitions::{METADATA, PATH, Stamp};
use super::location::shares_prefix;
use super::{DEFINITION_SETTLING, Shared, string};
use crate::Kind;
use crate::apiservers::{Pinned, Query, Server};
use crate::floor::{FloorNote, amend, fresh_state};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn is_late(source: &Pinned, kind: &Kind, definition: &Stamp) -> anyhow::Result<bool> {
    let name = kind.resource();
    let path = format!("{PATH}?resourceVersion=0&fieldSelector=metadata.name%3D{name}");
    let list: Value = source.ask(Query::get(&path, METADATA)).await?.json()?;
    let known = &list["items"][0]["metadata"];
    Ok(string(&known["uid"]) != definition.uid || known["generation"] != definition.generation)
}

/// Raises the kind's floor whenever late servers have caught up, since clients may have listed there.
/// The note says meanwhile that this is due, in case it falls to another cache.
pub async fn outwait(shared: &Shared, kind: &Kind, definition: &Stamp) -> Infallible {
    let (memory, resource) = (&*shared.memory, kind.resource());
    let (mut reports, mut has_met_one) = (shared.servers.reports.subscribe(), false);
    loop {
        reports.mark_unchanged();
        match is_any_late(shared, kind, definition).await {
            Some(true) if !has_met_one && matches!(shares_prefix(shared).await, Ok(true)) => {
                has_met_one = true;
                let mark = |note: Option<FloorNote>| {
                    let note = note.unwrap_or_default();
                    (!note.has_late_server).then_some(FloorNote {
                        has_late_server: true,
                        ..note
                    })
                };
                _ = amend(memory, &resource, mark).await;
            }
            Some(false) => {
                let state = fresh_state(memory).await;
                let (note, now) = (
                    FloorNote::in_state(&*state, &resource),
                    state.position().revision,
                );
                drop(state);
                if !has_met_one && !note.is_some_and(|it| it.has_late_server) {
                    _ = reports.changed().await;
                    continue;
                }
                sleep(DEFINITION_SETTLING).await;
                let raise = |note: Option<FloorNote>| {
                    let note = note.unwrap_or_default();
                    (note.has_late_server || note.since <= now).then(|| FloorNote {
                        has_late_server: false,
                        ..note.raised()
                    })
                };
                has_met_one &= amend(memory, &resource, raise).await.is_err();
            }
            _ => {}
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Asks the ready ones. `None` if that depends on one which does not answer.
async fn is_any_late(shared: &Shared, kind: &Kind, definition: &Stamp) -> Option<bool> {
    let ask = async |server: &Server| {
        let asking = async {
            is_late(
                &Pinned::to(&shared.servers, server).await?,
                kind,
                definition,
            )
            .await
        };
        timeout(CHECK_TIMEOUT, asking).await.ok()?.ok()
    };
    let ready = shared.servers.all().filter(|it| it.is_ready.load(Relaxed));
    let answers = join_all(Vec::from_iter(ready.map(ask))).await;
    match answers.contains(&Some(true)) {
        true => Some(true),
        false => (!answers.is_empty() && !answers.contains(&None)).then_some(false),
    }
}
