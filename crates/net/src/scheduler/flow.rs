//! A connection's side of the scheduler: it asks for turns, and holds each for one poll of its task.
//!
//! A turn belongs to the connection and not to an answer. So one whose reader has stalled keeps none,
//! and all the watchers of a connection write together.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use tokio::time::Instant;

use super::turns::Turn;
use super::{BUNCHES, Class, Scheduler};
use crate::Connection;

/// A connection whose crowds have been quiet for this long does not wait for its beat.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Flow {
    stages: [Stage; Class::ALL.len()],
    /// For each class, the stream that wrote last.
    last_writers: [u32; Class::ALL.len()],
    /// Set by the first turn that has to be given back.
    scheduler: Option<Arc<Scheduler>>,
    /// When its crowds last wrote, or are going to.
    beat: Option<Instant>,
    awaits_beat: bool,
    is_gone: bool,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Idle,
    Asked,
    /// It came while the task was not looking.
    Granted(Turn),
    /// It is given back at the end of this poll.
    Held {
        turn: Turn,
        bytes: usize,
        wants_another: bool,
    },
}

/// Asks for a crowd's turn, and wakes no task.
struct CrowdWaker {
    connection: Connection,
    scheduler: Arc<Scheduler>,
    period: Duration,
}

impl Flow {
    /// Call before the answers are polled.
    pub fn take_granted(&mut self) {
        for stage in &mut self.stages {
            if let Stage::Granted(turn) = *stage {
                *stage = Stage::Held {
                    turn,
                    bytes: 0,
                    wants_another: false,
                };
            }
        }
    }

    /// Whether [`Connection::give_back_turns`] has anything to do.
    pub fn holds_any(&self) -> bool {
        (self.stages.iter()).any(|stage| matches!(stage, Stage::Held { .. }))
    }

    /// A turn that is used up before every answer has been heard is followed by another.
    fn claim_room(&mut self, class: Class) -> bool {
        let Stage::Held {
            turn,
            bytes,
            wants_another,
        } = &mut self.stages[class as usize]
        else {
            return false;
        };
        let has_room = *bytes < turn.bytes();
        *wants_another |= !has_room;
        has_room
    }

    /// Notes the wish for a further turn. Says whether the scheduler has yet to hear of it.
    fn want(&mut self, class: Class) -> bool {
        match &mut self.stages[class as usize] {
            Stage::Held { wants_another, .. } => *wants_another = true,
            Stage::Asked | Stage::Granted(_) => {}
            idle @ Stage::Idle => {
                *idle = Stage::Asked;
                return true;
            }
        }
        false
    }
}

impl Connection {
    /// Whether the answer that is being polled may produce a chunk now. If not, it is polled again
    /// when it may. It must then [`Connection::spend`] what it produces.
    pub fn take_turn(&self, scheduler: &Arc<Scheduler>, class: Class) -> bool {
        if self.is_free(class) || self.has_turn(class) {
            return true;
        }
        if self.shared.mailbox.lock().flow.want(class) {
            self.ask(scheduler, class);
        }
        false
    }

    /// Whether it has a turn just now. The answer that is being polled is polled again in the next.
    pub fn has_turn(&self, class: Class) -> bool {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.wishes.classes |= class.bit();
        mailbox.flow.claim_room(class)
    }

    /// Counts `spent` bytes against the turn that it has.
    pub fn spend(&self, class: Class, spent: usize) {
        if self.is_free(class) {
            return;
        }
        let flow = &mut self.shared.mailbox.lock().flow;
        if let Stage::Held { bytes, .. } = &mut flow.stages[class as usize] {
            *bytes += spent;
            flow.last_writers[class as usize] = self.stream;
        }
    }

    /// The next turn of `class` begins after this stream, or busy streams could starve later ones.
    pub(crate) fn last_writer(&self, class: Class) -> u32 {
        self.shared.mailbox.lock().flow.last_writers[class as usize]
    }

    /// The waker for a watcher in a crowd. It brings the connection a turn at its next beat, so an
    /// event starts no thousands of tasks at once, and what comes meanwhile leaves in one write.
    pub fn crowd_waker(&self, scheduler: &Arc<Scheduler>, period: Duration) -> Waker {
        let (connection, scheduler) = (self.clone(), scheduler.clone());
        Arc::new(CrowdWaker {
            connection,
            scheduler,
            period,
        })
        .into()
    }

    /// Whether a turn would need neither a core nor the link, so that there is nothing to wait for.
    fn is_free(&self, class: Class) -> bool {
        !class.rules().takes_core && !self.is_remote()
    }

    fn ask(&self, scheduler: &Arc<Scheduler>, class: Class) {
        match self.is_free(class) {
            true => {
                _ = self.offer_turn(
                    scheduler,
                    Turn {
                        class,
                        is_paced: false,
                    },
                )
            }
            false => scheduler.ask(class, self),
        }
    }

    /// Its crowds' moment has come.
    pub(super) fn beat(&self, scheduler: &Arc<Scheduler>) {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.flow.awaits_beat = false;
        if mailbox.flow.want(Class::Crowd) {
            drop(mailbox);
            self.ask(scheduler, Class::Crowd);
        }
    }

    /// Says whether the connection is still there to take it.
    pub(super) fn offer_turn(&self, scheduler: &Arc<Scheduler>, turn: Turn) -> bool {
        self.post(|mailbox| {
            let flow = &mut mailbox.flow;
            if !flow.is_gone {
                flow.stages[turn.class as usize] = Stage::Granted(turn);
                flow.scheduler.get_or_insert_with(|| scheduler.clone());
                mailbox.news.granted |= turn.class.bit();
            }
            !flow.is_gone
        })
    }

    /// Call at the end of a poll of the task, and with `is_last` when the task ends.
    pub(crate) fn give_back_turns(&self, is_last: bool) {
        let mut mailbox = self.shared.mailbox.lock();
        let flow = &mut mailbox.flow;
        if is_last {
            flow.is_gone = true;
            flow.take_granted();
        }
        let mut needs_scheduler = false;
        let held = flow.stages.each_mut().map(|stage| {
            let Stage::Held {
                turn,
                bytes,
                wants_another,
            } = *stage
            else {
                return None;
            };
            *stage = if wants_another {
                Stage::Asked
            } else {
                Stage::Idle
            };
            needs_scheduler |= wants_another || !self.is_free(turn.class);
            Some((turn, bytes, wants_another && !is_last))
        });
        let Some(scheduler) = needs_scheduler.then(|| flow.scheduler.clone()).flatten() else {
            return;
        };
        drop(mailbox);
        for (turn, bytes, wants_another) in held.into_iter().flatten() {
            if !self.is_free(turn.class) {
                scheduler.finish(turn, bytes, self);
            }
            if wants_another {
                self.ask(&scheduler, turn.class);
            }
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
            period,
        } = &**self;
        let (now, mut mailbox) = (Instant::now(), connection.shared.mailbox.lock());
        let flow = &mut mailbox.flow;
        let moment = match flow.beat {
            Some(last) if now < last + QUIET => {
                scheduler.beat(connection.phase() & BUNCHES, *period, now)
            }
            _ => now,
        };
        if flow.awaits_beat && flow.beat <= Some(moment) {
            return;
        }
        (flow.beat, flow.awaits_beat) = (Some(moment), true);
        drop(mailbox);
        match moment > now {
            true => scheduler.ask_at(moment, connection.clone()),
            false => connection.beat(scheduler),
        }
    }
}
