//! Followers behind a slow link or a stalled disk.
//!
//! The library knows of a follower only by its answers. Those wait behind a large message, and
//! acknowledgements wait for the follower's disk. Reports wait for neither, and say what has arrived.
//! None of this counts as an acknowledgement.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use super::Engine;
use crate::MemberId;
use crate::config::ELECTION_TICKS;
use crate::parts::PART_BYTES;
use crate::wire::Report;

impl<R: Send + 'static> Engine<R> {
    /// A large frame to or from `peer` is advancing, and heartbeats or their answers wait behind it.
    pub(super) fn note_slow_transfer(&mut self, peer: MemberId) {
        if self.leader() == Some(peer) {
            self.raft.election_elapsed = 0;
        } else if self.is_leader()
            && let Some(progress) = self.raft.mut_prs().get_mut(peer)
        {
            progress.recent_active = true;
        }
    }

    pub(super) fn note_followers_report(&mut self, report: &Report) {
        if !self.is_leader() || report.term != self.raft.term {
            return;
        }
        if report.receiving_from.contains(&self.id) {
            self.note_slow_transfer(report.id);
            let probe = self
                .peers
                .get_mut(&report.id)
                .and_then(|it| it.large_probe.as_mut());
            probe.into_iter().for_each(|(_, at)| *at = self.now);
        }
        // Only this leader makes entries of its term, so the follower's log matches up to there.
        if report.trusted
            && let Some(last) = report.last.filter(|last| last.term == self.raft.term)
            && let Some(progress) = self.raft.mut_prs().get_mut(report.id)
            && progress.state == ProgressState::Probe
        {
            progress.become_replicate();
            progress.next_idx = progress.next_idx.max(last.index + 1);
        }
    }

    /// After a rejection the library goes back to the last acknowledged entry. With none, it would
    /// send the whole log or a snapshot. And a follower ignores an append from below its commit index,
    /// which runs ahead of a stalled disk. A probe follows the follower's hint instead.
    pub(super) fn prepare_for_rejection(&mut self, rejection: &Message) {
        if let Some(progress) = self.raft.mut_prs().get_mut(rejection.from)
            && progress.state == ProgressState::Replicate
            && progress.matched < rejection.index
        {
            progress.become_probe();
            progress.next_idx = rejection.index + 1;
        }
    }

    /// The library sends a probe again for every answer to a heartbeat. On a slow link, copies of a
    /// large one would pile up faster than they leave.
    pub(super) fn repeats_large_probe(&mut self, message: &Message) -> bool {
        let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        if message.msg_type != MessageType::MsgAppend || bytes <= PART_BYTES {
            return false;
        }
        let progress = self.raft.prs().get(message.to);
        let is_probe = progress.is_some_and(|it| it.state == ProgressState::Probe);
        let Some(peer) = self.peers.get_mut(&message.to).filter(|_| is_probe) else {
            return false;
        };
        let probe = (message.term, message.index);
        let is_under_way = |(sent, at)| sent == probe && self.now < at + ELECTION_TICKS;
        let is_repeat = peer.large_probe.is_some_and(is_under_way);
        if !is_repeat {
            peer.large_probe = Some((probe, self.now));
        }
        is_repeat
    }
}
