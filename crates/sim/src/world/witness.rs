//! Keeps the ledger of every history, since the store has only the last one at the end.
//!
//! It looks at each member after each step, with no network in between, so it misses no revision that
//! a client could have been told of.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::time::Duration;

use axum::Router;
use futures::executor::block_on;
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::SnapshotResponse;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::{CopyHistoryRequest, DescribeHistoryRequest};
use tidemark_store::backup;
use tonic::Streaming;

use crate::check::{History, LEAST_SKIP, Revision};
use crate::ledger;

/// By the histories' ids.
#[derive(Default)]
pub struct Witness(BTreeMap<u64, Seen>);

struct Seen {
    revision: Revision,
    /// Its latest state, and that before each skip. A backup costs nothing until it is read.
    backups: Vec<Streaming<SnapshotResponse>>,
    served_until: Duration,
    kept_through: Revision,
}

impl Witness {
    /// `routes` are a member's. What it serves now, it may serve until `next_look`.
    pub fn look_at(&mut self, routes: Router, next_look: Duration) {
        let mut member = OperatorClient::new(routes);
        let said = block_on(member.describe_history(DescribeHistoryRequest::default()));
        let said = said.expect("a member always describes itself").into_inner();
        let (history, seen) = (said.history, self.seen(said.history));
        if !said.is_paused {
            seen.served_until = next_look;
        }
        // It is refused while the member's state is still that of another history.
        if said.revision > seen.revision
            && history != 0
            && let Ok(backup) = block_on(member.copy_history(CopyHistoryRequest {
                history,
                with_unapplied: false,
            }))
        {
            if said.revision - seen.revision <= LEAST_SKIP {
                seen.backups.pop();
            }
            seen.backups.push(backup.into_inner());
            seen.revision = said.revision;
        }
    }

    fn seen(&mut self, history: u64) -> &mut Seen {
        self.0.entry(history).or_insert_with(|| Seen {
            revision: 0,
            backups: Vec::new(),
            served_until: Duration::ZERO,
            kept_through: Revision::MAX,
        })
    }

    /// The operator does without whatever `history` has, or will have, above `revision`.
    pub fn give_up(&mut self, history: u64, revision: Revision) {
        let kept_through = &mut self.seen(history).kept_through;
        *kept_through = revision.min(*kept_through);
    }

    /// All histories so far are replaced by a backup from `revision`.
    pub fn note_restore(&mut self, revision: Revision) {
        for seen in self.0.values_mut() {
            seen.kept_through = revision.min(seen.kept_through);
        }
    }

    pub fn into_histories(self, first_revision: Revision) -> anyhow::Result<Vec<History>> {
        let mut histories = Vec::new();
        for seen in self.0.into_values() {
            for pieces in seen.backups {
                let machine = backup::read(Cursor::new(block_on(download(pieces))?))?;
                let (head, all) = (machine.state().view.head.clone(), KeyRange::default());
                let keys = (head.range(&all)).map(|it| (&it.key[..], it.mod_revision.0));
                histories.push(History {
                    ledger: ledger::among(keys, first_revision, head.revision.0),
                    served_until: seen.served_until,
                    kept_through: seen.kept_through,
                });
            }
        }
        Ok(histories)
    }
}

/// A backup's file.
pub async fn download(mut pieces: Streaming<SnapshotResponse>) -> anyhow::Result<Vec<u8>> {
    let mut file = Vec::new();
    while let Some(piece) = pieces.message().await? {
        file.extend(piece.blob);
    }
    Ok(file)
}
