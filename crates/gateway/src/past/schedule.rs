//! Decides which watches a replay opens, and at which servers. Nothing here touches a socket or a clock.
//!
//! Every gap gets a watch at its start. A watch that would take long over the way to the next one gets others
//! ahead of it, or, if that way is short, a rival at a much quicker server.

use std::time::Duration;

use tokio::time::Instant;

use super::coverage::{Coverage, Stretch};
use super::watch::{End, Order, Report};
use super::{Replay, Replayer};
use crate::showing::Change;

/// An idle kube-apiserver sends about so many events before it ends a watch.
const USUAL_EVENTS: f64 = 8192.0;
/// A saturated one sends so many, if no watch has ended before. Shorter parts come no sooner, and leave it
/// more to copy afterwards, which holds up the live changes.
const LEAST_EVENTS: f64 = 4500.0;
/// Each server gets at most so many watches before their speed is known.
const FIRST_WATCHES: usize = 2;
/// At 2,000 writes a second, kube-apiserver ends a watch after about this long.
const WATCH_SECONDS: f64 = 0.5;
/// A healthy server has opened a watch by then, and shown its speed.
const TRIAL: Duration = Duration::from_millis(200);
/// A rival costs its server as much as any watch, so it has to promise this many times the speed,
/// on a way that would otherwise take this long.
const RIVAL_SPEEDUP: f64 = 4.0;
const RIVAL_SECONDS: f64 = 2.0;
/// A watch may take so long to open even at a server that then sends quickly.
const RIVAL_DELAY: Duration = Duration::from_secs(1);
/// A watch is closed once it is so far behind what others have read.
const MAX_LAG_REVISIONS: i64 = 1024;
/// A watch may go on for so long beyond the start of the next, in case that one is late.
const OVERRUN_REVISIONS: i64 = 2048;
/// A silent watch counts as having read so many revisions, so that one just opened is not the slowest.
const NOMINAL_REVISIONS: f64 = 64.0;
/// Above that of any kube-apiserver, in revisions a second, so that each gets a watch.
const UNTRIED_SPEED: f64 = 1e6;
/// So many changes show how many a revision holds.
const SAMPLE_CHANGES: usize = 256;
/// A server is given up after so many watches in a row that got no further. A time would not do, since
/// an overloaded kube-apiserver takes seconds to refuse one.
const MAX_FRUITLESS_WATCHES: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long another server may stay silent about revisions that the followed one has refused.
const GRACE: Duration = Duration::from_millis(1500);
/// How far beyond the oldest revision that a refusal names the next watch may start, at first.
const FIRST_LEAP_REVISIONS: i64 = 2048;
/// Where a refusal does not say how far back the watch cache reaches, a replay finds that in steps of
/// this fraction of its range. A refusal costs kube-apiserver little.
pub const STEPS: i64 = 128;

pub struct Schedule<'a> {
    replayer: &'a Replayer,
    /// It goes one revision beyond `through`, which stands for the proof that no more changes are to come.
    coverage: Coverage,
    through: i64,
    step: i64,
    servers: Vec<Server>,
    watches: Vec<Watch>,
    opened: usize,
    /// The changes that all watches have read, and the revisions that those lay in.
    sample: (usize, i64),
    /// That of the latest watch that has read its part, in revisions a second.
    finishing_speed: f64,
    next: Option<Change>,
    is_unanswered: bool,
    abandoned_at: Option<i64>,
}

#[derive(Clone)]
struct Server {
    /// That of its latest watch, in revisions a second.
    speed: f64,
    /// It is not asked for the changes after an earlier revision.
    oldest: i64,
    /// The revision that its latest refusal named, and how many watches had been opened by then.
    refusal: Option<(i64, usize)>,
    longest_leap: i64,
    fruitless: u32,
    /// When the last of those ended, and how many watches had been opened by then.
    failure: Option<(Instant, usize)>,
    /// Whether that one ended with the server's word that it has no more.
    has_said_all: bool,
}

#[derive(Clone, Copy)]
struct Watch {
    order: Order,
    /// It has read the revisions up to this one.
    position: i64,
    opened_at: Instant,
    moved_at: Instant,
    /// When it was opened, or last got a rival.
    challenged_at: Instant,
}

impl Watch {
    fn is_silent(&self) -> bool {
        self.position == self.order.after
    }

    /// In revisions a second.
    fn speed(&self, now: Instant) -> f64 {
        let read = ((self.position - self.order.after) as f64).max(NOMINAL_REVISIONS);
        read / (now - self.opened_at).as_secs_f64().max(0.001)
    }
}

impl<'a> Schedule<'a> {
    pub fn new(replayer: &'a Replayer, after: i64, through: i64, max_bytes: usize) -> Self {
        let untried = Server {
            speed: UNTRIED_SPEED,
            oldest: 0,
            refusal: None,
            longest_leap: FIRST_LEAP_REVISIONS,
            fruitless: 0,
            failure: None,
            has_said_all: false,
        };
        let all = Stretch {
            after,
            through: through + 1,
        };
        Self {
            replayer,
            coverage: Coverage::new(all, max_bytes),
            through,
            step: ((through - after) / STEPS).max(1),
            servers: vec![untried; replayer.servers.len()],
            watches: Vec::new(),
            opened: 0,
            sample: (0, 0),
            finishing_speed: 0.0,
            next: None,
            is_unanswered: false,
            abandoned_at: None,
        }
    }

    pub fn is_open(&self, id: usize) -> bool {
        self.watches.iter().any(|it| it.order.id == id)
    }

    pub fn is_over(&self) -> bool {
        self.coverage.gaps().is_empty()
    }

    pub fn finish(self) -> Replay {
        let floor = self.coverage.floor();
        let (before_hole, changes) = self.coverage.into_changes();
        if self.opened > FIRST_WATCHES {
            let (watches, changes) = (self.opened, changes.len());
            tracing::debug!(watches, changes, floor, "a replay has ended");
        }
        Replay {
            floor: floor.min(self.through),
            changes,
            next: self.next.filter(|_| floor <= self.through),
            is_unanswered: self.is_unanswered,
            before_hole,
            abandoned_at: self.abandoned_at,
        }
    }

    pub fn take(&mut self, report: Report, now: Instant) {
        let Some(nth) = (self.watches.iter()).position(|it| it.order.id == report.id) else {
            return;
        };
        let watch = &mut self.watches[nth];
        let is_last =
            matches!(report.end, Some(End::Complete(_))) && watch.order.limit == self.through;
        let read = Stretch {
            after: watch.position,
            through: report.whole + i64::from(is_last),
        };
        (watch.position, watch.moved_at) = (read.through, now);
        self.sample.0 += report.changes.len();
        self.sample.1 += read.through - read.after;
        self.coverage.add(read, report.changes);
        let Some(end) = report.end else { return };

        let watch = self.close(nth, now, !matches!(end, End::Refused(_)));
        let (server, Order { id, after, .. }) =
            (&mut self.servers[watch.order.server], watch.order);
        match end {
            End::Complete(next) if is_last => self.next = next,
            End::Complete(_) => {}
            End::Refused(named) => {
                let named = named.filter(|it| *it >= after);
                // By the next watch it will have forgotten as much again as between the last two.
                let before = server.refusal.filter(|(_, opened)| *opened <= id);
                let drift = named.zip(before).map_or(0, |(now, (then, _))| now - then);
                // Unless that was only a stall, which would otherwise be lost a second time.
                let drift = drift.clamp(0, server.longest_leap);
                server.longest_leap += drift;
                let oldest = named.map_or(watch.position + self.step, |it| it + 1 + drift);
                server.oldest = server.oldest.max(oldest);
                server.refusal = named.map(|it| (it, self.opened));
            }
            // Watches that fail together count as one.
            End::BrokenOff(has_said_all) if watch.is_silent() => {
                if server.failure.is_none_or(|(_, opened)| opened <= id) {
                    server.fruitless += 1;
                    (server.failure, server.has_said_all) =
                        (Some((now, self.opened)), has_said_all);
                }
            }
            End::BrokenOff(_) => {}
            End::Disordered => self.coverage.raise_floor(self.through + 1),
        }
    }

    fn close(&mut self, nth: usize, now: Instant, shows_speed: bool) -> Watch {
        let watch = self.watches.swap_remove(nth);
        let (server, lasted) = (watch.order.server, now - watch.opened_at);
        let (after, revisions) = (watch.order.after, watch.position - watch.order.after);
        if self.servers.len() > 1 {
            tracing::debug!(
                server,
                after,
                revisions,
                ?lasted,
                "a replaying watch has ended"
            );
        }
        let server = &mut self.servers[server];
        if shows_speed && (!watch.is_silent() || lasted >= TRIAL) {
            server.speed = watch.speed(now);
        }
        if revisions > MAX_LAG_REVISIONS {
            self.finishing_speed = watch.speed(now);
        }
        if !watch.is_silent() {
            (server.fruitless, server.failure) = (0, None);
            // Newer stretches say nothing of how fast the oldest is being forgotten.
            server.refusal.take_if(|_| after <= server.oldest);
        }
        watch
    }

    /// Closes the watches that are of no more use, and returns those to open.
    pub fn plan(&mut self, now: Instant) -> Vec<Order> {
        let first_new = self.opened;
        self.close_needless(now);
        for server in 0..self.servers.len() {
            let is_tried = |it: &&Watch| it.order.server == server && now - it.opened_at >= TRIAL;
            let tried = self.watches.iter().filter(is_tried);
            let speeds = Vec::from_iter(tried.map(|it| it.speed(now)));
            if !speeds.is_empty() {
                self.servers[server].speed = speeds.iter().sum::<f64>() / speeds.len() as f64;
            }
        }
        while let Some((leg, kept_after)) = self.first_unreadable() {
            let floor = kept_after.map_or(leg.through, |it| it.min(leg.through));
            self.coverage.raise_floor(floor);
            if !self.is_unanswered && (self.replayer.is_useless_above)(floor) {
                self.abandoned_at = Some(kept_after.unwrap_or(floor).min(self.through));
                self.coverage.raise_floor(self.through + 1);
            }
        }
        // Each accepted watch costs its server the whole distance, even if the replay is abandoned.
        let is_doubted = self.replayer.is_doubtful && self.sample.1 == 0;
        // Gaps that nobody reads come first, since the servers take only so many watches.
        for (leg, readers) in self.legs() {
            if readers.is_empty() {
                let most = if is_doubted {
                    1
                } else {
                    FIRST_WATCHES * self.servers.len()
                };
                let count = (self.likely_changes(leg) / USUAL_EVENTS) as usize;
                self.cut(leg, None, count.clamp(1, most), now);
            }
        }
        for (leg, readers) in self.legs() {
            let is_silent = readers.iter().all(Watch::is_silent);
            if is_silent && (is_doubted || (self.replayer.is_urgent)(leg.after)) {
                self.ask_all(leg, &readers, now);
            }
            if !is_doubted {
                self.hasten(leg, &readers, now);
            }
        }
        let orders = self.watches.iter().map(|it| it.order);
        orders.filter(|it| it.id >= first_new).collect()
    }

    fn close_needless(&mut self, now: Instant) {
        for nth in (0..self.watches.len()).rev() {
            let watch = self.watches[nth];
            let gap = (self.coverage.gaps().iter()).find(|it| it.through > watch.position);
            let reach = (watch.position + MAX_LAG_REVISIONS).min(watch.order.limit);
            let refused_below = self.servers[0].oldest;
            let is_overdue = watch.is_silent()
                && watch.position < refused_below
                && now - watch.opened_at >= GRACE;
            if is_overdue {
                let server = &mut self.servers[watch.order.server];
                server.oldest = server.oldest.max(refused_below);
            }
            if is_overdue || gap.is_none_or(|it| it.after > reach) {
                self.close(nth, now, true);
            }
        }
    }

    /// The gaps, cut where watches stand. Each part comes with the watches that are at its start, or close behind.
    fn legs(&self) -> Vec<(Stretch, Vec<Watch>)> {
        let mut legs = Vec::new();
        for gap in self.coverage.gaps() {
            let positions = self.watches.iter().map(|it| it.position);
            let inside = positions.filter(|it| (gap.after..gap.through).contains(it));
            let mut cuts = Vec::from_iter(inside.chain([gap.after, gap.through]));
            cuts.sort();
            cuts.dedup();
            legs.extend(cuts.array_windows().map(|&[after, through]| {
                let nearest = after - MAX_LAG_REVISIONS * i64::from(after == gap.after);
                let is_reader = |it: &&Watch| {
                    let goes_on = it.order.limit > after || it.order.limit == self.through;
                    (nearest..=after).contains(&it.position) && goes_on
                };
                let readers = self.watches.iter().filter(is_reader).copied();
                (Stretch { after, through }, readers.collect())
            }));
        }
        legs
    }

    /// Whether a server may still be asked for the changes after a revision.
    fn may_have(&self, server: usize, after: i64) -> bool {
        let is_refused = server > 0 && after < self.servers[0].oldest;
        let most_failures = if is_refused { 1 } else { MAX_FRUITLESS_WATCHES };
        self.servers[server].oldest <= after && self.servers[server].fruitless < most_failures
    }

    /// The first leg that no watch is reading and that no server can be asked for, and the first later
    /// revision at which one can.
    fn first_unreadable(&mut self) -> Option<(Stretch, Option<i64>)> {
        let is_lost = |(leg, readers): &(Stretch, Vec<Watch>)| {
            readers.is_empty() && !(0..self.servers.len()).any(|it| self.may_have(it, leg.after))
        };
        let (leg, _) = self.legs().into_iter().find(is_lost)?;
        let followed = &self.servers[0];
        self.is_unanswered = followed.oldest <= leg.after && !followed.has_said_all;
        let answering = (self.servers.iter()).filter(|it| it.fruitless < MAX_FRUITLESS_WATCHES);
        let later = answering.map(|it| it.oldest).filter(|it| *it > leg.after);
        Some((leg, later.min()))
    }

    fn likely_changes(&self, stretch: Stretch) -> f64 {
        let per_revision = match self.sample {
            (changes @ SAMPLE_CHANGES.., revisions) => changes as f64 / revisions.max(1) as f64,
            _ => self.replayer.changes_per_revision,
        };
        per_revision * (stretch.through - stretch.after) as f64
    }

    fn ask_all(&mut self, leg: Stretch, readers: &[Watch], now: Instant) {
        let mut busy = Vec::from_iter(readers.iter().map(|it| it.order.server));
        while let Some(server) = self.quickest(leg.after, &busy, now) {
            self.open(server, leg, now);
            busy.push(server);
        }
    }

    /// Opens more watches for a leg whose `readers` are slow.
    fn hasten(&mut self, leg: Stretch, readers: &[Watch], now: Instant) {
        let busy = Vec::from_iter(readers.iter().map(|it| it.order.server));
        let is_on_trial = |it: &Watch| now - it.opened_at < TRIAL;
        let speed = readers.iter().map(|it| it.speed(now)).reduce(f64::max);
        let Some(speed) = speed.filter(|_| !readers.iter().any(is_on_trial)) else {
            return;
        };
        let seconds = (leg.through - leg.after) as f64 / speed;
        let count = (seconds / WATCH_SECONDS)
            .min(self.likely_changes(leg) / LEAST_EVENTS)
            .round() as usize;
        if count > 1 {
            self.cut(leg, Some(speed), count, now);
        } else if readers
            .iter()
            .all(|it| now - it.challenged_at >= RIVAL_DELAY)
            && let Some(server) = self.quickest(leg.after, &busy, now)
        {
            let is_quicker =
                seconds > RIVAL_SECONDS && self.servers[server].speed > speed * RIVAL_SPEEDUP;
            // Towards the end, the whole replay waits for this leg.
            let has_paused = readers.iter().all(|it| now - it.moved_at >= RIVAL_DELAY);
            let is_late = has_paused || seconds > RIVAL_DELAY.as_secs_f64();
            if is_quicker || is_late && self.open_at(server) == 0 {
                let is_reader = |id| readers.iter().any(|it| it.order.id == id);
                let challenged = self.watches.iter_mut().filter(|it| is_reader(it.order.id));
                challenged.for_each(|it| it.challenged_at = now);
                self.open(server, leg, now);
            }
        }
    }

    /// Cuts a leg into `count` parts, or as many as the servers have room for, and opens a watch for each.
    /// If a watch of some `speed` is reading it, that keeps the first part.
    fn cut(&mut self, leg: Stretch, speed: Option<f64>, count: usize, now: Instant) {
        let first = usize::from(speed.is_some());
        let usable = (0..self.servers.len()).filter(|it| self.may_have(*it, leg.through - 1));
        let room: usize = usable.map(|it| self.room_at(it)).sum();
        // Otherwise the first leg to be cut would leave the others whole.
        let unread = (self.coverage.gaps().iter()).map(|it| it.through - it.after);
        let share = (leg.through - leg.after) as f64 / unread.sum::<i64>() as f64;
        let fair = (share * (room + self.watches.len()) as f64).ceil() as usize;
        let count = count.min(first + room).min(fair.max(2));
        // A watch that is slower than the latest to finish keeps less than the others get.
        let kept = speed.map_or(1.0, |it| (it / self.finishing_speed).min(1.0));
        let length = (leg.through - leg.after) as f64 / (count as f64 - 1.0 + kept);
        let at = |nth: usize| leg.through - (length * (count - nth) as f64) as i64;
        let at = |nth: usize| {
            if nth == 0 {
                leg.after
            } else {
                at(nth).max(leg.after)
            }
        };
        for nth in first..count {
            let (after, through) = (at(nth), at(nth + 1));
            if let Some(server) = self.quickest(after, &[], now) {
                self.open(server, Stretch { after, through }, now);
            }
        }
    }

    fn open_at(&self, server: usize) -> usize {
        let open = self.watches.iter().filter(|it| it.order.server == server);
        open.count()
    }

    fn room_at(&self, server: usize) -> usize {
        let most = self.replayer.servers[server].most_watches();
        most.saturating_sub(self.open_at(server))
    }

    /// The server, not among the `busy`, that promises to send the changes after a revision fastest.
    fn quickest(&self, after: i64, busy: &[usize], now: Instant) -> Option<usize> {
        let is_free = |server: &usize| {
            let has_rested = |(at, _)| now - at >= RETRY_PAUSE;
            self.may_have(*server, after)
                && self.servers[*server].failure.is_none_or(has_rested)
                && self.room_at(*server) > 0
                && !busy.contains(server)
        };
        let promise = |it: &usize| self.servers[*it].speed as usize / (self.open_at(*it) + 1);
        let free = (0..self.servers.len()).filter(is_free);
        free.rev().max_by_key(promise)
    }

    fn open(&mut self, server: usize, part: Stretch, now: Instant) {
        let limit = (part.through + OVERRUN_REVISIONS).min(self.through);
        let later = Stretch {
            after: limit,
            through: self.through,
        };
        let order = Order {
            id: self.opened,
            server,
            after: part.after,
            limit,
            expects_later_change: self.likely_changes(later) > SAMPLE_CHANGES as f64,
        };
        self.opened += 1;
        self.watches.push(Watch {
            order,
            position: part.after,
            opened_at: now,
            moved_at: now,
            challenged_at: now,
        });
    }
}
