//! Turns the table's asks into joins, and the pieces that answer them into whole slices.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_history::Revision;
use tidemark_kube::Catalog;
use tidemark_slices::{Join, Piece, Request, Slice, SliceId, State};

use crate::change::Change;
use crate::index::Record;
use crate::slices::{Ask, Delivered};

/// The asks that are out on one stream.
///
/// The join named as its ask brings the slice's events for as long as the slice is followed. A
/// state comes with a second join, under the next name, because the events of that one lack the
/// versions that they replaced.
#[derive(Default)]
pub struct Joins(BTreeMap<SliceId, Pending>);

struct Pending {
    ask: Ask,
    /// The join that brings its contents.
    carrier: SliceId,
    after: Revision,
    /// Where the stream began to bring its events.
    since: Option<Revision>,
    delivered: Option<Delivered>,
    /// Of what has been delivered, counted unpacked.
    bytes: usize,
    /// Whether a collection held its keys when it was asked for.
    is_declared: bool,
}

/// An ask whose answer is complete.
pub struct Answered {
    pub ask: Ask,
    pub delivered: Delivered,
    /// Set if the stream goes on following the slice.
    pub since: Option<Revision>,
}

impl Joins {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Adds the joins for `ask` to `request`. Their answers are decoded under `catalog` or a later one.
    pub fn begin(&mut self, ask: Ask, catalog: &Catalog, max_bytes: usize, request: &mut Request) {
        let latest = request.reach - i64::from(ask.with_latest);
        let after = ask.want.after.unwrap_or(latest).min(latest).max(ask.oldest);
        let join = |id, state, after| Join {
            id,
            slice: (*ask.slice).clone(),
            state,
            after,
            max_bytes,
            spares_previous: ask.want.spares_previous,
        };
        let (carrier, state) = match ask.with_state {
            true => (ask.id + 1, State::Wanted),
            false => (ask.id, State::Unneeded),
        };
        if ask.follows && ask.with_state {
            request.joins.push(join(ask.id, State::Unneeded, None));
        }
        request.joins.push(join(carrier, state, Some(after)));
        let pending = Pending {
            carrier,
            after,
            since: None,
            delivered: None,
            bytes: 0,
            is_declared: catalog.collection_of(&ask.slice.keys.start).is_some(),
            ask,
        };
        self.0.insert(pending.ask.id, pending);
    }

    /// Notes that the join `id` was cut at `at`. Its first piece comes next.
    pub fn cut(
        &mut self,
        id: SliceId,
        at: Revision,
        quiet_from: Revision,
        is_resume_point: bool,
    ) -> anyhow::Result<()> {
        let Some(pending) = self.0.get_mut(&(id & !1)) else {
            return Ok(());
        };
        if pending.ask.follows && id == pending.ask.id {
            pending.since = Some(at);
        }
        if id == pending.carrier {
            ensure!(quiet_from <= pending.after.min(at), "it left out a past");
            ensure!(
                pending.since.is_some() || !pending.ask.follows,
                "it skipped a join"
            );
            pending.delivered = Some(Delivered {
                at,
                state: pending.ask.with_state.then(Vec::new),
                floor: quiet_from,
                resume_point: is_resume_point.then_some(quiet_from),
                past: Vec::new(),
                spares_previous: pending.ask.want.spares_previous,
                undeclared: (!pending.is_declared).then(|| pending.ask.slice.clone()),
            });
        }
        Ok(())
    }

    /// Takes a piece, and adds the joins that have done their job to `leaves`.
    pub fn add(
        &mut self,
        piece: Piece<Arc<Record>>,
        leaves: &mut Vec<SliceId>,
    ) -> anyhow::Result<Option<Answered>> {
        let name = piece.id & !1;
        let Some(pending) = self.0.get_mut(&name).filter(|it| it.carrier == piece.id) else {
            return Ok(None);
        };
        let delivered = pending.delivered.as_mut().context("it skipped a piece")?;
        let past = (piece.past.iter()).flat_map(|it| it.previous.iter().chain([&it.record]));
        let versions = piece.state.iter().chain(past);
        pending.bytes += versions.map(|it| it.bytes()).sum::<usize>();
        if let Some(state) = &mut delivered.state {
            state.extend(piece.state);
        }
        for mut change in piece.past.into_iter().map(Change::from) {
            if delivered.spares_previous && !change.is_complete() && !change.record.is_tombstone() {
                change.previous = Some(change.record.clone());
            }
            delivered.past.push(change);
        }
        if !piece.is_last {
            return Ok(None);
        }
        check(&pending.ask, delivered)?;
        let pending = self.0.remove(&name).expect("it was just seen");
        let is_kept = pending.ask.follows && pending.carrier == name;
        leaves.extend((!is_kept).then_some(pending.carrier));
        Ok(Some(Answered {
            ask: pending.ask,
            delivered: pending.delivered.expect("it was just seen"),
            since: pending.since,
        }))
    }

    /// Ends the ask that the join `id` was for, and adds its other join to `leaves`.
    pub fn refuse(&mut self, id: SliceId, leaves: &mut Vec<SliceId>) -> Option<Ask> {
        let ask = self.0.remove(&(id & !1))?.ask;
        leaves.extend((ask.follows && ask.with_state).then_some(id ^ 1));
        Some(ask)
    }

    /// Ends the ask that has brought most, if all together have brought more than `max_bytes`, and
    /// adds its joins to `leaves`.
    pub fn shed(&mut self, max_bytes: usize, leaves: &mut Vec<SliceId>) -> Option<Ask> {
        let total: usize = self.0.values().map(|it| it.bytes).sum();
        let all = self.0.values().filter(|_| total > max_bytes);
        let carrier = all.max_by_key(|it| it.bytes)?.carrier;
        leaves.push(carrier);
        self.refuse(carrier, leaves)
    }

    /// Ends the asks for these slices whose events the stream has begun to bring, and adds their
    /// joins to `leaves`.
    pub fn cancel_followed(
        &mut self,
        is_ended: impl Fn(&Slice) -> bool,
        leaves: &mut Vec<SliceId>,
    ) -> Vec<Ask> {
        let ended = (self.0).extract_if(.., |_, it| it.since.is_some() && is_ended(&it.ask.slice));
        let asks = Vec::from_iter(ended.map(|(_, pending)| pending.ask));
        leaves.extend(asks.iter().flat_map(|ask| [ask.id, ask.id + 1]));
        asks
    }

    /// The asks that have had no answer.
    pub fn drain(&mut self) -> impl Iterator<Item = Ask> + use<> {
        std::mem::take(&mut self.0).into_values().map(|it| it.ask)
    }
}

fn check(ask: &Ask, delivered: &Delivered) -> anyhow::Result<()> {
    let state = delivered.state.as_deref().unwrap_or_default();
    let past = delivered.past.iter().map(|change| &change.record);
    ensure!(
        (state.iter().chain(past.clone())).all(|record| ask.slice.keys.contains(&record.key)),
        "it sent other keys"
    );
    let revisions = past.map(|record| record.mod_revision);
    ensure!(
        state.is_sorted_by(|a, b| a.key < b.key)
            && ([delivered.floor + 1].into_iter().chain(revisions)).is_sorted()
            && (delivered.past.last()).is_none_or(|last| last.record.mod_revision <= delivered.at),
        "it sent a slice out of order"
    );
    ensure!(
        delivered.past.iter().all(Change::is_complete),
        "it sent no previous version"
    );
    Ok(())
}

#[test]
fn slices_that_outgrow_the_limit_together_are_given_up_largest_first() {
    let (mut joins, mut leaves) = (Joins::default(), Vec::new());
    let record = Arc::new(Record::tombstone(b"a"[..].into(), Revision(1)));
    for (id, records) in [(2, 1), (4, 5), (6, 3)] {
        let (keys, filter) = Default::default();
        let (state, after) = (true, None);
        let ask = Ask {
            id,
            slice: Slice { keys, filter }.into(),
            want: crate::slices::Want {
                state,
                after,
                spares_previous: false,
            },
            with_state: true,
            follows: true,
            oldest: Revision(0),
            since: None,
            with_latest: false,
        };
        let catalog = Catalog::new("/registry/", "").unwrap();
        joins.begin(ask, &catalog, usize::MAX, &mut Request::default());
        for id in [id, id + 1] {
            joins.cut(id, Revision(1), Revision(0), false).unwrap();
        }
        let piece = Piece {
            id: id + 1,
            state: vec![record.clone(); records],
            past: Vec::new(),
            is_last: false,
        };
        joins.add(piece, &mut leaves).unwrap();
    }
    let mut shed = |records| (joins.shed(records * record.bytes(), &mut leaves)).map(|it| it.id);
    assert_eq!([shed(9), shed(8), shed(4)], [None, Some(4), None]);
    assert_eq!(leaves, [5, 4]);
}
