//! How large the past of all keys is, as the store has measured it when the window began.

use std::sync::Arc;

use anyhow::Context;
use tidemark_history::Revision;
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tidemark_proto::tidemark::v1::{MeasurePastRequest, MeasurePastResponse};

use super::Upstream;
use super::backfill::SEGMENT_REVISIONS;
use super::retry::Patience;
use crate::barrier::Probed;
use crate::timing::BULK_SILENCE;

/// It only guides what is fetched. No answer's contents depend on it.
pub struct PastSizes(pub MeasurePastResponse);

impl PastSizes {
    /// Asks for the past that ends with `through`. Only members of Tidemark's store can tell.
    pub async fn ask(
        upstream: Arc<Upstream>,
        start: Probed,
        through: Revision,
    ) -> anyhow::Result<Self> {
        let channel = (upstream.members.preferred().probed_channel()).context("no connection")?;
        let (key, range_end) = upstream.keys().to_etcd();
        let request = MeasurePastRequest {
            key,
            range_end,
            through: through.0,
        };
        let (mut client, mut patience) = (RefillClient::new(channel), Patience::new(BULK_SILENCE));
        let answer = patience
            .wait(client.measure_past(request))
            .await?
            .into_inner();
        (upstream.members.followed_from(start)).revision_in(answer.header.as_ref())?;
        Ok(Self(answer))
    }

    /// The size of the live data.
    pub fn state_bytes(&self) -> usize {
        self.0.state_bytes as usize
    }

    /// How much it takes to fetch the events after `revision`. `None` if the store has not measured so far.
    pub fn sent_bytes_after(&self, revision: Revision) -> Option<usize> {
        let marks = &self.0.marks;
        let last = marks.last().filter(|last| last.after <= revision.0)?;
        // The backfill reads whole segments.
        let start = revision.0 - revision.0 % SEGMENT_REVISIONS;
        let mark = marks.get(marks.partition_point(|mark| mark.after > start));
        Some(mark.unwrap_or(last).sent_bytes as usize)
    }

    /// A past that begins before this is not worth fetching: it would not fit into a window of
    /// `window_bytes`, or a new list would be shorter.
    pub fn furthest_start(&self, window_bytes: usize) -> Option<Revision> {
        // The writes go on while the past is fetched and read.
        let room = (window_bytes - window_bytes / 8) as u64;
        let too_large = self.0.marks.iter().find(|mark| mark.bytes > room);
        let too_long = self.0.marks.last().filter(|_| self.0.outgrows_state);
        too_large.or(too_long).map(|mark| Revision(mark.after))
    }
}
