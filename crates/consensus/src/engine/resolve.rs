//! What a member does when it meets another history of its own cluster.
//!
//! It pauses until the operator has chosen. It takes the other history's data only on the operator's
//! order, or if that loses nothing. `journal/choosing-a-history.md` has the argument.

use super::{Engine, Readiness};
use crate::node::ChangeReplier;
use crate::wire::{Disputes, Membership, Report};
use crate::{ChangeError, Error, Phase, Resolution};

#[derive(Default)]
pub struct Orders {
    /// The history that the operator has told this process to join. It is never saved or passed on,
    /// or an old disk would replay it after the operator had chosen otherwise.
    join: Option<u64>,
    /// Resolutions that are answered once the `member` file holds them.
    unsaved: Vec<(Resolution, ChangeReplier<()>)>,
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn is_paused(&self) -> bool {
        self.disputes.pauses(&self.membership)
    }

    /// Whether the peer belongs to this cluster or may be serving it. A removed machine that only
    /// waits must not stop the store, unless the operator has chosen its history.
    fn listens_to(&self, report: &Report, theirs: &Membership) -> bool {
        self.membership.history != 0
            && theirs.is_related(&self.membership)
            && (report.trusted
                || self.is_from_member(report)
                || self.orders.join == Some(theirs.history))
    }

    /// Call for every report, before this member may trust its disk on account of it.
    pub(super) fn hear_disputes(&mut self, report: &Report, theirs: &Membership) {
        if !self.listens_to(report, theirs) {
            return;
        }
        let none = Disputes::default();
        let heard = report.disputes.as_ref().unwrap_or(&none);
        let rivals: &[u64] = if theirs.history == self.membership.history {
            &heard.rivals
        } else if report.has_data() && self.membership.is_rivalled_by(theirs.history) {
            &[theirs.history]
        } else {
            &[]
        };
        let has_news = self.disputes.add_rivals(rivals) | self.disputes.add_verdicts(heard);
        if has_news || self.is_paused() && self.readiness == Readiness::Serving {
            self.handle_changed_disputes();
        }
        // Joining ends this engine, and with it the answers that the operator waits for.
        if self.orders.unsaved.is_empty() && self.may_join_through(report) {
            self.fetch_replacement(report, theirs);
        }
    }

    pub(super) fn resolve(&mut self, resolution: Resolution, replier: ChangeReplier<()>) {
        let mut disputes = self.disputes.clone();
        disputes.add_verdicts(&resolution.verdicts());
        if !disputes.upholds(&resolution) {
            let reason = "another `tidemark resolve` has chosen otherwise meanwhile";
            return drop(replier.send(Err(ChangeError::Refused(reason.to_owned()))));
        }
        self.disputes = disputes;
        if resolution.discard.contains(&self.membership.history) {
            self.orders.join = Some(resolution.keep);
        }
        self.orders.unsaved.push((resolution, replier));
        self.handle_changed_disputes();
    }

    pub(super) fn answer_resolutions(&mut self, saved: &Disputes) {
        let is_saved = |(it, _): &mut (Resolution, _)| {
            saved.last_round() >= it.round && saved.issued >= it.issued && saved.upholds(it)
        };
        for (_, replier) in self.orders.unsaved.extract_if(.., is_saved) {
            drop(replier.send(Ok(())));
        }
    }

    fn handle_changed_disputes(&mut self) {
        let (disputes, own) = (&self.disputes, self.membership.history);
        (self.orders.join).take_if(|it| disputes.is_discarded(*it) || !disputes.is_discarded(own));
        self.orders.unsaved.retain(|(it, _)| disputes.upholds(it));
        self.save_identity();
        self.reports_due = true;
        self.announce_disputes();
        if self.is_paused() {
            // It stays in Raft. If it left, it would have to prove its disk again, and for that it
            // needs members that may now belong to the other history.
            self.readiness = Readiness::Behind { rounds: 0 };
            self.proposals.refuse_unsent(Error::Recovering);
            self.reads.refuse_unconfirmed(Error::Recovering);
        }
    }

    pub(super) fn announce_disputes(&self) {
        self.shared.status.send_modify(|status| {
            status.rivals = self.disputes.open_rivals(&self.membership).collect();
            status.discarded = self.disputes.discarded();
            status.last_round = self.disputes.last_round();
            status.issued_elsewhere = self.disputes.issued;
        });
    }

    /// Whether this member may give up its data for a state of `theirs` that has reached `index`.
    pub(super) fn may_join(&self, theirs: &Membership, index: u64) -> bool {
        let (own, last) = (self.membership.history, self.last_position());
        let was_ended = theirs.superseded.contains(&own);
        let is_contained = theirs.ending_of(own).is_some_and(|ending| {
            let end = ending.last.unwrap_or_default();
            last <= end
                && self.membership.index <= end.index
                && end.index <= index
                && !self.disputes.was_kept_after(own, ending.round)
        });
        theirs.history != own
            && !self.disputes.is_discarded(theirs.history)
            && (self.orders.join == Some(theirs.history)
                || is_contained
                || last.index == 0 && (was_ended || self.disputes.is_discarded(own)))
    }

    fn may_join_through(&self, report: &Report) -> bool {
        report.membership.as_ref().is_some_and(|theirs| {
            self.listens_to(report, theirs)
                && report.has_data()
                && self.may_join(theirs, report.last.unwrap_or_default().index)
        })
    }

    /// The phase of a member that takes no clients because of another history.
    pub(super) fn phase_in_dispute(&self) -> Option<Phase> {
        if !self.is_paused() {
            return None;
        }
        let source = self.recent_reports().find(|it| self.may_join_through(it));
        Some(match source {
            Some(source) => Phase::Waiting(format!(
                "this member's history has ended; waiting for the data of {}",
                source.name
            )),
            None => Phase::Paused(self.explain_pause()),
        })
    }

    pub(super) fn explain_pause(&self) -> String {
        let own = self.membership.history;
        let rivals = self.disputes.open_rivals(&self.membership);
        let rivals = Vec::from_iter(rivals.map(|it| format!("{it:x}"))).join(",");
        let config = &self.shared.config;
        let resolve = format!(
            "tidemark resolve --endpoints {}",
            config.members[&config.name]
        );
        if !self.disputes.is_discarded(own) {
            return format!(
                "paused: this member keeps history {own:x}, but after an overrule history {rivals} \
                 has confirmed writes too, or may have; see what each holds with `{resolve}`; to keep \
                 this one, run `{resolve} --keep {own:x} --discard {rivals}`, and to keep another, swap the ids"
            );
        }
        // The history that was kept may have been overruled since.
        let in_reach = self.recent_reports().filter(|it| it.has_data());
        let in_reach = in_reach.filter_map(|it| it.membership.as_ref());
        let kept = in_reach
            .filter(|it| it.is_related(&self.membership) && !self.disputes.is_discarded(it.history))
            .map(|it| it.history)
            .next()
            .or(self.disputes.preferred_to(own))
            .unwrap_or_default();
        format!(
            "paused: this member keeps history {own:x}, which the operator has discarded; see what \
             each history holds with `{resolve}`; to give up this one's writes and join the other, \
             run `{resolve} --keep {kept:x} --discard {own:x}`, and to keep them, swap the ids"
        )
    }
}
