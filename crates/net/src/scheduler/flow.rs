//! A connection's side of the scheduler: it asks for turns, and holds each for one poll of its task.
//!
//! A turn belongs to the connection and not to an answer. So one whose reader has stalled keeps none,
//! and all the watchers of a connection write together. One that takes a core is for the answers of one flow.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use parking_lot::MutexGuard;
use tidemark_load::{FlowId, Running};
use tokio::time::Instant;

use super::busy::Allowance;
use super::turns::{Spent, Turn};
use super::{BUNCHES, Class, Crowd, Scheduler};
use crate::Connection;

/// A connection whose crowds have been quiet for this long does not wait for its beat.
const QUIET: Duration = Duration::from_secs(1);
/// No further step of an answer is begun in a turn that has taken this long.
const LONGEST_WORK: Duration = Duration::from_millis(1);
/// For the classes that take no core, whose turns all flows of a connection share.
const ANY_FLOW: FlowId = FlowId::SERVER;

#[derive(Default)]
pub(crate) struct Flow {
    /// The turns that it has asked for and not given back.
    slots: Vec<Slot>,
    pub(super) allowance: Allowance,
    /// How many of its requests wait for their first turn.
    pub(super) deferred: usize,
    /// The kind of caller that its crowds count against. `None` until it joins one.
    crowd_kind: Option<u64>,
    /// For each class, the stream that wrote last.
    last_writers: [u32; Class::ALL.len()],
    /// Since when it has held a turn that takes a core.
    has_core_since: Option<Instant>,
    /// Set by the first turn that has to be given back.
    scheduler: Option<Arc<Scheduler>>,
    /// When its crowds were last due to write, and when they are next if they have something to.
    last_beat: Option<Instant>,
    next_beat: Option<Instant>,
    is_gone: bool,
}

struct Slot {
    turn: Turn,
    stage: Stage,
    /// Its entry in the scheduler's queue, once it is granted. A turn that is free has none.
    running: Option<Running>,
    spent: Spent,
    wants_another: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asked,
    /// It came while the task was not looking.
    Granted,
    /// It is given back at the end of this poll.
    Held,
}

/// Asks for a crowd's turn, and wakes no task.
struct CrowdWaker {
    connection: Connection,
    scheduler: Arc<Scheduler>,
    crowd: Crowd,
}

impl Flow {
    /// Call before the answers are polled.
    pub fn take_granted(&mut self) {
        for slot in self
            .slots
            .iter_mut()
            .filter(|it| it.stage == Stage::Granted)
        {
            slot.stage = Stage::Held;
            if slot.turn.class.takes_core() {
                self.has_core_since.get_or_insert_with(Instant::now);
            }
        }
    }

    /// A turn keeps its core for the whole poll, whichever streams use that. If only its own answers were
    /// charged, a connection that is busy with other streams would get every turn for nothing.
    fn charge_for_cores(&mut self) {
        let Some(since) = self.has_core_since.take() else {
            return;
        };
        let has_core = |it: &Slot| it.stage == Stage::Held && it.turn.class.takes_core();
        let held = || self.slots.iter().filter(|it| has_core(it));
        let charged = held().map(|it| it.spent.time()).sum();
        let each = since.elapsed().saturating_sub(charged) / held().count() as u32;
        for slot in self.slots.iter_mut().filter(|it| has_core(it)) {
            slot.spent.work += each;
        }
    }

    /// Whether [`Connection::give_back_turns`] has anything to do.
    pub fn holds_any(&self) -> bool {
        self.slots.iter().any(|slot| slot.stage == Stage::Held)
    }

    fn slot(&mut self, class: Class, flow: &FlowId) -> Option<&mut Slot> {
        (self.slots.iter_mut())
            .find(|it| it.turn.class == class && (!class.takes_core() || it.turn.flow == *flow))
    }

    fn held(&mut self, class: Class, flow: &FlowId) -> Option<&mut Slot> {
        self.slot(class, flow).filter(|it| it.stage == Stage::Held)
    }

    /// A turn that is used up before every answer has been heard is followed by another.
    fn claim_room(&mut self, class: Class, flow: &FlowId) -> bool {
        let Some(slot) = self.held(class, flow) else {
            return false;
        };
        let has_room = slot.spent.bytes < slot.turn.bytes() && slot.spent.work < LONGEST_WORK;
        slot.wants_another |= !has_room;
        has_room
    }

    /// Notes the wish for a further turn, and returns it if the scheduler has yet to hear of it.
    fn want(&mut self, class: Class, flow: &FlowId) -> Option<Turn> {
        if let Some(slot) = self.slot(class, flow) {
            slot.wants_another |= slot.stage == Stage::Held;
            return None;
        }
        // A crowd's connections each write once in a beat. Telling them apart would only cost time.
        let flow = match class {
            Class::Crowd => FlowId::new(self.crowd_kind.unwrap_or_default(), 0),
            _ => *flow,
        };
        let turn = Turn {
            class,
            flow,
            is_paced: false,
        };
        // Few connections ever have two.
        self.slots.reserve_exact(1);
        self.slots.push(Slot {
            turn,
            stage: Stage::Asked,
            running: None,
            spent: Spent::default(),
            wants_another: false,
        });
        Some(turn)
    }
}

impl Connection {
    /// Whether the answer that is being polled may work or write now. If not, it is polled again
    /// when it may. It must then [`Connection::spend`] what it uses.
    pub fn take_turn(&self, scheduler: &Arc<Scheduler>, class: Class, flow: &FlowId) -> bool {
        if self.is_free(class) {
            return true;
        }
        let mut mailbox = self.shared.mailbox.lock();
        if mailbox.flow.claim_room(class, flow) {
            return true;
        }
        mailbox.wishes.turns |= class.bit(flow);
        if let Some(turn) = mailbox.flow.want(class, flow) {
            drop(mailbox);
            self.ask(scheduler, turn);
        }
        false
    }

    /// Whether its crowds have a turn just now. The answer that is being polled is polled again in the next.
    pub fn has_crowd_turn(&self) -> bool {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.wishes.turns |= Class::Crowd.bit(&ANY_FLOW);
        mailbox.flow.claim_room(Class::Crowd, &ANY_FLOW)
    }

    /// Counts `bytes` and `work` against the turn that it has.
    pub fn spend(&self, class: Class, flow: &FlowId, bytes: usize, work: Duration) {
        if self.is_free(class) {
            return;
        }
        let turns = &mut self.shared.mailbox.lock().flow;
        if let Some(Slot { spent, .. }) = turns.held(class, flow) {
            spent.bytes += bytes;
            spent.work += work;
            turns.last_writers[class as usize] = self.stream;
        }
    }

    /// The next turn of `class` begins after this stream, or busy streams could starve later ones.
    pub(crate) fn last_writer(&self, class: Class) -> u32 {
        self.shared.mailbox.lock().flow.last_writers[class as usize]
    }

    /// The waker for a watcher in a crowd. It brings the connection a turn at its next beat, so an
    /// event starts no thousands of tasks at once, and what comes meanwhile leaves in one write.
    pub fn crowd_waker(&self, scheduler: &Arc<Scheduler>, crowd: Crowd, flow: &FlowId) -> Waker {
        let earlier = (self.shared.mailbox.lock().flow.crowd_kind).replace(flow.kind);
        if earlier.is_none() {
            scheduler.budget.note_join(scheduler.origin.elapsed());
        }
        let (connection, scheduler) = (self.clone(), scheduler.clone());
        Arc::new(CrowdWaker {
            connection,
            scheduler,
            crowd,
        })
        .into()
    }

    /// Whether a turn would need neither a core nor the link, so that there is nothing to wait for.
    fn is_free(&self, class: Class) -> bool {
        !class.takes_core() && !self.is_remote()
    }

    fn ask(&self, scheduler: &Arc<Scheduler>, turn: Turn) {
        match self.is_free(turn.class) {
            true => self.offer_turn(scheduler, turn, &mut None),
            false => scheduler.ask(turn, self),
        }
    }

    /// A `moment` that its crowds have asked for has come. One that an earlier moment has replaced is ignored.
    pub(super) fn beat(&self, scheduler: &Arc<Scheduler>, moment: Instant) {
        let mut mailbox = self.shared.mailbox.lock();
        if mailbox.flow.next_beat.take_if(|it| *it == moment).is_none() {
            return;
        }
        mailbox.flow.last_beat = Some(moment);
        if let Some(turn) = mailbox.flow.want(Class::Crowd, &ANY_FLOW) {
            drop(mailbox);
            self.ask(scheduler, turn);
        }
    }

    /// Takes `running`, if the connection is still there.
    pub(super) fn offer_turn(
        &self,
        scheduler: &Arc<Scheduler>,
        turn: Turn,
        running: &mut Option<Running>,
    ) {
        self.post(|mailbox| {
            let flow = &mut mailbox.flow;
            if !flow.is_gone {
                let slot = flow.slot(turn.class, &turn.flow).expect("it has asked");
                (slot.turn, slot.stage, slot.running) = (turn, Stage::Granted, running.take());
                flow.scheduler.get_or_insert_with(|| scheduler.clone());
                mailbox.news.granted |= turn.class.bit(&turn.flow);
            }
        })
    }

    /// Call at the end of a poll of the task, and with `is_last` when the task ends.
    pub(crate) fn give_back_turns(&self, is_last: bool) {
        let mut mailbox = self.shared.mailbox.lock();
        if is_last {
            mailbox.flow.is_gone = true;
            mailbox.flow.take_granted();
        }
        mailbox.flow.charge_for_cores();
        while let Some(at) = mailbox
            .flow
            .slots
            .iter()
            .position(|it| it.stage == Stage::Held)
        {
            let flow = &mut mailbox.flow;
            let Slot {
                turn,
                running,
                spent,
                wants_another,
                ..
            } = flow.slots.swap_remove(at);
            let next = (wants_another && !is_last)
                .then(|| flow.want(turn.class, &turn.flow))
                .flatten();
            if running.is_none() && next.is_none() {
                continue;
            }
            let scheduler = flow.scheduler.clone().expect("it came with the turn");
            MutexGuard::unlocked(&mut mailbox, || match running {
                Some(running) => scheduler.finish((turn, running, spent), next, self),
                None => next.into_iter().for_each(|it| self.ask(&scheduler, it)),
            });
        }
    }
}

impl Wake for CrowdWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let Self {
            connection,
            scheduler,
            crowd,
        } = &**self;
        let (now, mut mailbox) = (Instant::now(), connection.shared.mailbox.lock());
        let flow = &mut mailbox.flow;
        let period = scheduler.period(*crowd, now);
        let moment = match flow.last_beat {
            Some(last) if now < last + period + QUIET => {
                // Each change of the period shifts all beats. The pause keeps their mean distance right.
                let earliest = now.max(last + period / 2);
                scheduler.beat(connection.phase() & BUNCHES, period, earliest)
            }
            _ => now,
        };
        if flow.next_beat.is_some_and(|next| next <= moment) {
            return;
        }
        flow.next_beat = Some(moment);
        drop(mailbox);
        match moment > now {
            true => scheduler.ask_at(moment, connection.clone()),
            false => connection.beat(scheduler, moment),
        }
    }
}
