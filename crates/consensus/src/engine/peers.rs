//! Who this member talks to, and with which of their incarnations.
//!
//! Each start of a member is a new incarnation, which may have forgotten anything. A stream joins
//! two incarnations, and nothing said by or meant for one ever reaches or passes for another.

use rand::RngExt;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::link::Link;
use super::{Engine, Exit, Restart};
use crate::config::ELECTION_TICKS;
use crate::recovery::Trust;
use crate::wire::{Charter, Frame, Promises, Report, Seat, Subscription, frame};
use crate::{Config, Fatal, MemberId};

pub struct Peer {
    pub url: String,
    link_number: u64,
    _link: AbortOnDropHandle<()>,
    /// The stream that it opened to us, and the incarnation that did.
    outbox: Option<(u64, mpsc::Sender<Frame>)>,
    /// The same for another process that claims its id. That is its next incarnation only if it
    /// also answers at its URL; it could be a retired machine of the same name.
    claimant: Option<(u64, mpsc::Sender<Frame>)>,
    /// The latest report on our stream from it, which names its current incarnation.
    pub report: Option<Report>,
    heard_at: u64,
    /// Whether its report shows that it keeps the same history.
    pub is_compatible: bool,
    pub farewell: Option<Farewell>,
}

/// What a peer said of itself as it stopped, to this member alone.
pub struct Farewell {
    promises: Promises,
    /// It is void under any other charter.
    charter_index: u64,
    /// The next incarnation, once seen. No later one may use it.
    heir: Option<u64>,
}

impl Peer {
    fn incarnation(&self) -> Option<u64> {
        self.report.as_ref().map(|report| report.incarnation)
    }

    /// The stream to its current incarnation.
    fn current_outbox(&self) -> Option<&mpsc::Sender<Frame>> {
        let (subscriber, outbox) = self.outbox.as_ref()?;
        (Some(*subscriber) == self.incarnation() && !outbox.is_closed()).then_some(outbox)
    }
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn link_members(&mut self) {
        for seat in self.charter.seats.clone() {
            let url = self.shared.config.url_of(&seat.name, &seat.url).to_owned();
            if seat.id != self.id && self.peers.get(&seat.id).is_none_or(|peer| peer.url != url) {
                self.link(seat.id, url);
            }
        }
    }

    /// Dials a peer, in place of any earlier link to it.
    fn link(&mut self, id: MemberId, url: String) {
        let own_url = self.shared.config.members[&self.shared.config.name].clone();
        let link_number = self.random.random();
        let link = Link {
            shared: self.shared.clone(),
            events: self.events.clone(),
            subscription: Subscription {
                id: self.id,
                incarnation: self.incarnation,
                url: own_url,
            },
            peer: id,
            url: url.clone(),
            number: link_number,
        };
        let _link = AbortOnDropHandle::new(tokio::spawn(link.run()));
        let peer = match self.peers.remove(&id) {
            Some(peer) => Peer {
                url,
                link_number,
                _link,
                ..peer
            },
            None => Peer {
                url,
                link_number,
                _link,
                outbox: None,
                claimant: None,
                report: None,
                heard_at: self.now,
                is_compatible: true,
                farewell: None,
            },
        };
        self.peers.insert(id, peer);
    }

    pub(super) fn subscribe(
        &mut self,
        Subscription {
            id,
            incarnation,
            url,
        }: Subscription,
        outbox: mpsc::Sender<Frame>,
    ) {
        if id == self.id {
            return;
        }
        match self.peers.get(&id) {
            // This member's charter, or the caller's, is out of date. Their reports will settle it.
            None => self.link(id, url),
            Some(peer) => {
                let [subscriber, claimant] =
                    [&peer.outbox, &peer.claimant].map(|stream| Some(stream.as_ref()?.0));
                if ![subscriber, claimant, peer.incarnation()].contains(&Some(incarnation)) {
                    // It has restarted, and our stream from it may be half-open.
                    self.link(id, peer.url.clone());
                }
            }
        }
        drop(outbox.try_send(Frame {
            body: Some(frame::Body::Report(self.report().into())),
        }));
        let peer = self.peers.get_mut(&id).expect("linked above");
        if peer.current_outbox().is_some() && peer.incarnation() != Some(incarnation) {
            peer.claimant = Some((incarnation, outbox));
        } else {
            peer.claimant
                .take_if(|(claimant, _)| *claimant == incarnation);
            peer.outbox = Some((incarnation, outbox));
        }
    }

    /// Returns whether the frame was queued. It may still be lost.
    pub(super) fn send(&self, to: MemberId, body: frame::Body) -> bool {
        let outbox = self
            .peers
            .get(&to)
            .filter(|peer| peer.is_compatible)
            .and_then(Peer::current_outbox);
        outbox.is_some_and(|outbox| outbox.try_send(Frame { body: Some(body) }).is_ok())
    }

    pub(super) fn can_send(&self, to: MemberId) -> bool {
        self.peers
            .get(&to)
            .and_then(Peer::current_outbox)
            .is_some_and(|outbox| outbox.capacity() > 0)
    }

    /// The report of a peer of this history that was heard lately.
    pub(super) fn live_report(&self, id: MemberId) -> Option<&Report> {
        let peer = self.peers.get(&id)?;
        let is_live =
            peer.is_compatible && self.now < peer.heard_at + ELECTION_TICKS && self.can_send(id);
        peer.report.as_ref().filter(|_| is_live)
    }

    pub(super) fn is_healthy(&self, id: MemberId) -> bool {
        if id == self.id {
            self.trust.is_trusted()
        } else {
            self.live_report(id).is_some_and(|report| report.trusted)
        }
    }

    pub(super) fn tick_peers(&mut self) {
        let is_wanted = |id: &MemberId, peer: &mut Peer| {
            self.charter.seat(*id).is_some()
                || peer
                    .outbox
                    .as_ref()
                    .is_some_and(|(_, outbox)| !outbox.is_closed())
        };
        self.peers.retain(is_wanted);
    }

    pub(super) fn report(&self) -> Report {
        Report {
            id: self.id,
            incarnation: self.incarnation,
            name: self.shared.config.name.clone(),
            charter: Some(self.charter.clone()),
            proposed: self.proposed_charters(),
            term: self.raft.term,
            last: Some(self.last_position()),
            trusted: self.trust.is_trusted(),
            blank: self.is_blank(),
            seen: self.peers.values().filter_map(Peer::incarnation).collect(),
            needs_term: self.trust.promises().map_or(0, |promises| promises.term),
            fetching_snapshot: self.snapshots.fetching,
            voucher: None,
            saved_charter_index: self.changes.saved_charter_index,
            version: self.shared.config.version,
            digests: self.comparison.digests.iter().copied().collect(),
        }
    }

    pub(super) fn publish_lowest_version(&self) {
        let version_of = |id| Some(self.peers.get(&id)?.report.as_ref()?.version);
        let others = self.charter.seats.iter().filter(|seat| seat.id != self.id);
        let lowest = others
            .map(|seat| version_of(seat.id).unwrap_or(0))
            .fold(self.shared.config.version, u32::min);
        self.shared.status.send_if_modified(|status| {
            std::mem::replace(&mut status.lowest_version, lowest) != lowest
        });
    }

    fn is_blank(&self) -> bool {
        matches!(self.trust, Trust::Waiting(_)) && self.raft.term == 0
    }

    pub(super) fn send_reports(&self) {
        let report = self.report();
        for peer in self.peers.values() {
            let Some((subscriber, outbox)) = &peer.outbox else {
                continue;
            };
            let is_valid = |farewell: &&Farewell| {
                farewell.heir == Some(*subscriber)
                    && farewell.charter_index == self.charter.index
                    && report.proposed.is_empty()
            };
            let voucher = peer
                .farewell
                .as_ref()
                .filter(is_valid)
                .map(|farewell| farewell.promises);
            let report = Box::new(Report {
                voucher,
                ..report.clone()
            });
            drop(outbox.try_send(Frame {
                body: Some(frame::Body::Report(report)),
            }));
        }
    }

    pub(super) fn handle_frame(&mut self, from: MemberId, link_number: u64, body: frame::Body) {
        let Some(peer) = self
            .peers
            .get_mut(&from)
            .filter(|peer| peer.link_number == link_number)
        else {
            return;
        };
        peer.heard_at = self.now;
        match body {
            frame::Body::Report(report) => self.handle_report(*report),
            _ if !peer.is_compatible => {}
            frame::Body::Raft(message) => self.handle_raft(from, message),
            frame::Body::Forward(entry) => self.handle_forwarded(entry),
            frame::Body::Probe(probe) => self.answer_probe(from, probe),
            frame::Body::ProbeAnswer(answer) => self.handle_probe_answer(from, answer),
            frame::Body::Farewell(promises) => {
                // Its own charter counts: this member's may have changed while the frame travelled.
                let charter = peer.report.as_ref().and_then(|its| its.charter.as_ref());
                peer.farewell = charter.map(|charter| Farewell {
                    promises,
                    charter_index: charter.index,
                    heir: None,
                });
                self.suspect(from);
            }
        }
    }

    fn handle_report(&mut self, report: Report) {
        let (from, needs_term) = (report.id, report.needs_term);
        let charter = report.charter.clone().unwrap_or_default();
        let last = report.last.unwrap_or_default();
        let is_left_behind =
            charter.history == self.charter.history && self.is_left_behind_by(&charter);
        let is_compatible = self.charter.is_compatible(&charter) && !self.contradicts_log(&charter);
        let peer = self
            .peers
            .get_mut(&from)
            .expect("the frame came on its link");
        let has_restarted = peer.incarnation() != Some(report.incarnation);
        if has_restarted {
            let is_heard = |(claimant, _): &mut (u64, _)| *claimant == report.incarnation;
            peer.outbox = peer.claimant.take_if(is_heard).or(peer.outbox.take());
            let unused = peer
                .farewell
                .take()
                .filter(|farewell| farewell.heir.is_none());
            peer.farewell = unused.map(|farewell| Farewell {
                heir: Some(report.incarnation),
                ..farewell
            });
        }
        if std::mem::replace(&mut peer.is_compatible, is_compatible) && !is_compatible {
            tracing::warn!(
                member = report.name,
                "a member keeps another history than this one"
            );
        }
        peer.report = Some(report);
        if has_restarted {
            self.forget_progress(from);
            self.publish_lowest_version();
            self.reports_due = true;
        }

        if charter.superseded.contains(&self.charter.history) {
            self.exit = Some(match self.seat_in(&charter) {
                Some(id) => Exit::Restart(Restart::Superseded { id, charter }),
                None => Exit::Failed(Fatal::Removed),
            });
        } else if is_left_behind {
            self.abandon_fork(charter, last);
        } else if is_compatible {
            let is_newer = charter.index > self.charter.index;
            if charter.index >= self.charter.index && charter.seat(self.id).is_none() {
                return self.handle_unseated(charter);
            }
            // Without a leader no log brings it, and a recovering member waits until all know it.
            if is_newer && (!self.trust.is_trusted() || self.leader().is_none()) {
                self.adopt_charter(charter);
            }
            if self.is_leader() && needs_term > self.raft.term {
                self.renew_term();
            }
            self.reconsider_trust();
            self.compare_digests();
        }
    }

    /// This member's id under `charter`: a new one, if it was removed and added again.
    pub(super) fn seat_in(&self, charter: &Charter) -> Option<MemberId> {
        let Config { name, members, .. } = &self.shared.config;
        // The URL must match too, or a retired machine could take its replacement's seat.
        let is_ours = |seat: &&Seat| seat.url == members[name] && ["", name].contains(&&*seat.name);
        let seat = charter.seat(self.id);
        Some(seat.or_else(|| charter.seats.iter().find(is_ours))?.id)
    }

    /// Acts on a committed charter that lacks this member's id.
    fn handle_unseated(&mut self, charter: Charter) {
        if let Some(id) = self.seat_in(&charter) {
            let held = self.snapshot_header();
            self.exit = Some(Exit::Restart(Restart::Reseated { id, charter, held }));
        } else if self.is_blank() && self.shared.config.members.len() > 1 {
            // With nobody on its command line to ask, it would found a cluster of its own.
            self.exit = Some(Exit::Restart(Restart::Misidentified));
        } else if charter.index > self.charter.index {
            self.leave(charter);
        } else if self.is_removed() {
            self.linger();
        } else {
            // Founding charters that differ share an index.
            self.exit = Some(Exit::Failed(Fatal::Removed));
        }
    }
}
