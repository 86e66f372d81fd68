//! Who this member talks to, and with which of their incarnations.
//!
//! Each start of a member is a new incarnation, which may have forgotten anything that the earlier
//! ones knew. A stream joins exactly two incarnations. So a message for one incarnation never
//! reaches another, and a message from one is never taken for another's.

use rand::RngExt;
use tidemark_proto::OLDEST_PROTOCOL;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::link::Link;
use super::{Engine, Exit, Restart};
use crate::config::{ELECTION_TICKS, SILENCE_TICKS};
use crate::recovery::Trust;
use crate::wire::{Frame, MemberRecord, Membership, Promises, Report, Subscription, frame};
use crate::{Config, Fatal, MemberId};

pub struct Peer {
    pub url: String,
    /// The URL that its latest subscription gave as its own.
    own_url: Option<String>,
    /// The tick of its latest subscription, whichever member that was meant for.
    called_at: Option<u64>,
    /// Whether it is dialled where the command line has it, although a removed namesake was there.
    /// This flips when it is silent at one of the two URLs, and gives the other as its own.
    has_moved: bool,
    link_number: u64,
    _link: AbortOnDropHandle<()>,
    /// The stream that it opened to us, and the incarnation that did.
    outbox: Option<(u64, mpsc::Sender<Frame>)>,
    /// The same, for another process that claims this peer's id. It counts as the peer's next
    /// incarnation only once it also answers at the peer's URL, because it could be a retired
    /// machine of the same name.
    claimant: Option<(u64, mpsc::Sender<Frame>)>,
    /// The latest report on our stream from it, which names its current incarnation.
    pub report: Option<Report>,
    heard_at: u64,
    /// The tick at which a part of a large frame last arrived from it.
    part_heard_at: Option<u64>,
    /// The last large append that it was sent as a probe, by term and index, and the last tick at
    /// which that was on its way.
    pub large_probe: Option<((u64, u64), u64)>,
    /// What the others know of its version. That is all there is to go by, if it has been down
    /// since before this member started.
    version_by_hearsay: u32,
    /// Whether its report shows that it keeps the same history, and no later process has taken its
    /// place.
    pub is_compatible: bool,
    /// Why this member stays out of Raft on its account.
    pub objection: Option<String>,
    pub shutdown_notice: Option<ShutdownNotice>,
}

/// What a peer said of itself as it stopped, to this member alone.
pub struct ShutdownNotice {
    promises: Promises,
    /// The membership under which it was sent. It does not count under any other.
    membership_index: u64,
    /// The peer's next incarnation, once it has been seen. Only that one may use these promises.
    next_incarnation: Option<u64>,
}

impl Peer {
    fn incarnation(&self) -> Option<u64> {
        self.report.as_ref().map(|report| report.incarnation)
    }

    /// Whether `incarnation` has been heard, or has a stream from this member.
    fn knows(&self, incarnation: u64) -> bool {
        let mut streams = self.outbox.iter().chain(&self.claimant);
        self.incarnation() == Some(incarnation) || streams.any(|(it, _)| *it == incarnation)
    }

    /// Whether it has a stream from this member, or has asked for one within the time that a dial may
    /// take. If it knows this member by another id, the two can meet only through the call back.
    fn is_calling(&self, now: u64) -> bool {
        self.called_at.is_some_and(|at| now <= at + SILENCE_TICKS)
            || (self.outbox.as_ref()).is_some_and(|(_, outbox)| !outbox.is_closed())
    }

    fn version(&self) -> u32 {
        let own_word = self.report.as_ref().map_or(0, |report| report.version);
        own_word.max(self.version_by_hearsay)
    }

    /// The stream to its current incarnation.
    fn current_outbox(&self) -> Option<&mpsc::Sender<Frame>> {
        let (subscriber, outbox) = self.outbox.as_ref()?;
        (Some(*subscriber) == self.incarnation() && !outbox.is_closed()).then_some(outbox)
    }
}

impl<R: Send + 'static> Engine<R> {
    /// Where this member reaches another. Its command line outranks the URL in the membership,
    /// which stays as it was when a member moves, unless it is still about a removed namesake.
    pub(super) fn url_of<'a>(&'a self, member: &'a MemberRecord) -> &'a str {
        let is_namesakes = |url: &&String| {
            let mut removed = self.membership.removed.iter();
            removed.any(|it| it.name == member.name && it.url == **url)
        };
        let has_moved = self.peers.get(&member.id).is_some_and(|it| it.has_moved);
        let listed = self.shared.config.members.get(&member.name);
        listed
            .filter(|url| member.id == self.id || has_moved || !is_namesakes(url))
            .unwrap_or(&member.url)
    }

    pub(super) fn link_members(&mut self) {
        for member in self.membership.members.clone() {
            let url = self.url_of(&member).to_owned();
            if member.id != self.id
                && self
                    .peers
                    .get(&member.id)
                    .is_none_or(|peer| peer.url != url)
            {
                self.link(member.id, url);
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
                protocol: self.shared.config.version,
                peer: Some(id),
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
                own_url: None,
                called_at: None,
                has_moved: false,
                outbox: None,
                claimant: None,
                report: None,
                heard_at: self.now,
                part_heard_at: None,
                large_probe: None,
                version_by_hearsay: OLDEST_PROTOCOL,
                is_compatible: true,
                objection: None,
                shutdown_notice: None,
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
            peer: meant,
            ..
        }: Subscription,
        outbox: mpsc::Sender<Frame>,
    ) {
        if id == self.id {
            return;
        }
        // Such a caller knows this member by another id, or has another member's URL wrong. It hangs up
        // and calls again at every tick, so it must disturb neither its real stream nor our link to it.
        let means_another = meant.is_some_and(|it| it != self.id);
        let is_listed = self.membership.member(id).is_some();
        match self.peers.get(&id) {
            // This member's membership, or the caller's, is out of date. Their reports will settle it.
            None => self.link(id, url.clone()),
            // It has restarted, and our stream from it may be half-open.
            Some(peer) if !means_another && !peer.knows(incarnation) => {
                self.link(id, if is_listed { &peer.url } else { &url }.clone());
            }
            Some(_) => {}
        }
        drop(outbox.try_send(Frame {
            body: Some(frame::Body::Report(self.report().into())),
        }));
        let peer = self.peers.get_mut(&id).expect("linked above");
        // A link to an address that the caller has left is allowed to lapse.
        if peer.url == url {
            peer.called_at = Some(self.now);
        }
        peer.own_url = Some(url);
        if means_another {
            return;
        }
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

    /// The reports of all that were heard lately, whatever history they keep.
    pub(super) fn recent_reports(&self) -> impl Iterator<Item = &Report> {
        let peers = self.peers.values();
        let recent = peers.filter(|peer| self.now < peer.heard_at + ELECTION_TICKS);
        recent.filter_map(|peer| peer.report.as_ref())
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
            self.membership.member(*id).is_some()
                // A stray or a fork must stay stopped when the cluster is merely cut off.
                || peer.objection.is_some()
                || peer.is_calling(self.now)
        };
        self.peers.retain(is_wanted);
        let mut has_one_moved = false;
        for member in &self.membership.members {
            let listed = self.shared.config.members.get(&member.name);
            let Some(peer) = self.peers.get_mut(&member.id) else {
                continue;
            };
            let other_url = if peer.has_moved {
                Some(&member.url)
            } else {
                listed
            };
            if self.now > peer.heard_at + 3 * ELECTION_TICKS
                && other_url
                    .is_some_and(|url| *url != peer.url && Some(url) == peer.own_url.as_ref())
            {
                (peer.has_moved, has_one_moved) = (!peer.has_moved, true);
            }
        }
        if has_one_moved {
            self.announce_membership();
        }
    }

    pub(super) fn report(&self) -> Report {
        Report {
            id: self.id,
            incarnation: self.incarnation,
            name: self.shared.config.name.clone(),
            membership: Some(self.membership.clone()),
            proposed: self.proposed_memberships(),
            term: self.raft.term,
            last: Some(self.last_position()),
            trusted: self.trust.is_trusted(),
            blank: self.counts_as_lost(),
            seen: self.peers.values().filter_map(Peer::incarnation).collect(),
            needs_term: self.trust.promises().map_or(0, |promises| promises.term),
            fetching_snapshot: self.snapshots.fetching,
            predecessor_promises: None,
            saved_membership_index: self.changes.saved_membership_index,
            version: self.shared.config.version,
            lowest_version: self.lowest_version(),
            digests: self.comparison.digests(),
            copied_from: self.comparison.copied_from,
            generation: self.generations.own,
            generations: self.generations.highest.clone(),
            has_leader: self.leader().is_some(),
            disputes: Some(self.disputes.clone()),
            vitals: Some(self.vitals()),
            receiving_from: Vec::from_iter(self.peers.iter().filter_map(|(id, peer)| {
                (self.now < peer.part_heard_at? + ELECTION_TICKS).then_some(*id)
            })),
        }
    }

    /// The version that a member is known to have reached.
    pub(super) fn version_of(&self, id: MemberId) -> u32 {
        if id == self.id {
            return self.shared.config.version;
        }
        let heard = self.peers.get(&id).map_or(OLDEST_PROTOCOL, Peer::version);
        heard.max(self.membership.least_version_of(id))
    }

    pub(super) fn lowest_version(&self) -> u32 {
        let versions = self
            .membership
            .members
            .iter()
            .map(|it| self.version_of(it.id));
        // A log can hold commands that need a membership's version before its member has heard that
        // the membership is committed.
        let proposed = self.proposed_memberships();
        let required = proposed.iter().map(Membership::required_version).max();
        let lowest = versions.min().max(required).unwrap_or(u32::MAX);
        lowest.min(self.shared.config.version)
    }

    /// Notes that every one of `members` is known to have reached `version`.
    pub(super) fn note_versions(&mut self, members: impl Iterator<Item = MemberId>, version: u32) {
        for id in members {
            if let Some(peer) = self.peers.get_mut(&id) {
                peer.version_by_hearsay = peer.version_by_hearsay.max(version);
            }
        }
    }

    pub(super) fn publish_lowest_version(&mut self) {
        let lowest = self.lowest_version();
        // Its link refuses such a peer's next report, but it must be sent nothing more either.
        for peer in self.peers.values_mut() {
            peer.is_compatible &= peer.report.as_ref().is_none_or(|it| it.version >= lowest);
        }
        self.shared.status.send_if_modified(|status| {
            std::mem::replace(&mut status.lowest_version, lowest) != lowest
        });
    }

    /// Whether this member may have held confirmed writes that no disk holds now.
    fn counts_as_lost(&self) -> bool {
        self.is_blank() || self.is_refilling || self.changes.is_saved_as_blank
    }

    fn is_blank(&self) -> bool {
        matches!(self.trust, Trust::Waiting(_)) && self.raft.term == 0
    }

    pub(super) fn send_reports(&self) {
        let report = self.report();
        *self.shared.report.lock() = Some(report.clone());
        for peer in self.peers.values() {
            let Some((subscriber, outbox)) = &peer.outbox else {
                continue;
            };
            let is_valid = |notice: &&ShutdownNotice| {
                notice.next_incarnation == Some(*subscriber)
                    && notice.membership_index == self.membership.index
                    && report.proposed.is_empty()
            };
            let predecessor_promises = peer
                .shutdown_notice
                .as_ref()
                .filter(is_valid)
                .map(|notice| notice.promises);
            let report = Box::new(Report {
                predecessor_promises,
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
            frame::Body::Part(_) => {
                peer.part_heard_at = Some(self.now);
                self.note_slow_transfer(from);
            }
            frame::Body::Raft(message) => self.handle_raft(from, message),
            frame::Body::Forward(entry) => self.handle_forwarded(entry),
            frame::Body::Probe(probe) => self.answer_probe(from, probe),
            frame::Body::ProbeAnswer(answer) => self.handle_probe_answer(from, answer),
            frame::Body::ShutdownNotice(promises) => {
                // The sender's membership is recorded, because this member's may have changed while
                // the frame was on its way.
                let membership = peer.report.as_ref().and_then(|its| its.membership.as_ref());
                peer.shutdown_notice = membership.map(|membership| ShutdownNotice {
                    promises,
                    membership_index: membership.index,
                    next_incarnation: None,
                });
                self.suspect(from);
            }
        }
    }

    pub(super) fn handle_report(&mut self, report: Report) {
        let (from, needs_term, lowest_version) =
            (report.id, report.needs_term, report.lowest_version);
        let membership = report.membership.clone().unwrap_or_default();
        let is_stray = self.is_stray_at_first_boot(&membership);
        let is_left_behind = !is_stray && self.is_left_behind_by(&membership);
        let shares_history = self.membership.is_compatible(&membership)
            && !is_stray
            && !self.contradicts_log(&membership)
            && !self.membership.has_forked_from(&membership);
        if shares_history {
            self.learn_generations(&report);
            if self.is_replaced() {
                return self.give_way_to_later_process();
            }
        }
        let is_compatible = shares_history && !self.generations.outdates(&report);
        let peer = self
            .peers
            .get_mut(&from)
            .expect("the frame came on its link");
        let has_restarted = peer.incarnation() != Some(report.incarnation);
        if has_restarted {
            let is_heard = |(claimant, _): &mut (u64, _)| *claimant == report.incarnation;
            peer.outbox = peer.claimant.take_if(is_heard).or(peer.outbox.take());
            let unused = peer
                .shutdown_notice
                .take()
                .filter(|notice| notice.next_incarnation.is_none());
            peer.shutdown_notice = unused.map(|notice| ShutdownNotice {
                next_incarnation: Some(report.incarnation),
                ..notice
            });
        }
        if std::mem::replace(&mut peer.is_compatible, is_compatible) && !shares_history {
            tracing::warn!(
                member = report.name,
                "a member keeps another history than this one"
            );
        }
        if (is_compatible && !is_left_behind) || !report.has_data() {
            peer.objection = None;
        }
        peer.report = Some(report.clone());
        if is_compatible {
            self.note_versions(membership.members.iter().map(|it| it.id), lowest_version);
        }
        self.publish_lowest_version();
        if has_restarted {
            self.forget_progress(from);
            self.reports_due = true;
        }

        self.hear_disputes(&report, &membership);
        if is_left_behind {
            self.abandon_fork(&report, &membership);
        } else if !shares_history {
            self.judge_other_log(&report, &membership);
        } else if is_compatible {
            if self.is_founding_beside(&membership) && self.trust.promises().is_some() {
                self.distrust("the cluster exists already; asking its members".to_owned());
            }
            let is_newer = membership.index > self.membership.index;
            if membership.index >= self.membership.index && membership.member(self.id).is_none() {
                return self.handle_being_left_out(membership);
            }
            // Normally a new membership arrives through the log. Without a leader it never would, and
            // a recovering member waits until every voter knows it. So it is taken from the report.
            if is_newer && (!self.trust.is_trusted() || self.leader().is_none()) {
                self.adopt_membership(membership);
            }
            self.note_followers_report(&report);
            self.note_vitals(&report);
            if self.is_leader() && needs_term > self.raft.term {
                self.renew_term();
            }
            self.reconsider_trust();
            self.compare_digests();
        }
    }

    /// Whether `theirs` is of another cluster, although this member has no history to compare yet.
    /// The cluster that it is founding would list it, as a member or among the removed.
    fn is_stray_at_first_boot(&self, theirs: &Membership) -> bool {
        let is_logged = |its: &Membership| its.history == theirs.history;
        self.membership.history == 0
            && theirs.history != 0
            // With nothing to keep it starts again, and says that it must be added first.
            && !self.is_blank()
            && self.own_id_in(theirs).is_none()
            && theirs.removed.iter().all(|it| it.id != self.id)
            && !self.proposed_memberships().iter().any(is_logged)
    }

    /// This member's id under `membership`: a new one, if it was removed and added again.
    pub(super) fn own_id_in(&self, membership: &Membership) -> Option<MemberId> {
        let Config { name, members, .. } = &self.shared.config;
        Some(membership.identify(self.id, name, &members[name])?.id)
    }

    /// Whether the peer that has just sent `report` is a member, under that id or a new one.
    pub(super) fn is_from_member(&self, report: &Report) -> bool {
        let url = &self.peers[&report.id].url;
        (self.membership.identify(report.id, &report.name, url)).is_some()
    }

    /// Acts on a committed membership that lacks this member's id.
    fn handle_being_left_out(&mut self, membership: Membership) {
        if let Some(id) = self.own_id_in(&membership) {
            if self.raft.raft_log.persisted < self.raft.raft_log.applied {
                // Its state machine still waits for the disk. The next report brings it back here.
                return;
            }
            let held = self.snapshot_header();
            self.exit = Some(Exit::Restart(Restart::AddedAgain {
                id,
                membership: membership.into(),
                held: held.into(),
            }));
        } else if self.is_blank() && self.shared.config.members.len() > 1 {
            // It starts again as an empty member. That needs others on its command line, or it
            // would found a cluster of its own.
            self.exit = Some(Exit::Restart(Restart::Misidentified));
        } else if membership.index > self.membership.index {
            self.leave(membership);
        } else if self.is_removed() {
            self.linger();
        } else {
            // Two founding lists have the same index, zero, even if they differ. This one leaves
            // the member out.
            self.exit = Some(Exit::Failed(Fatal::Removed));
        }
    }
}
