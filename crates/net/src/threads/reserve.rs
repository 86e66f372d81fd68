//! Keeps all but one of a runtime's workers in reserve, for as long as that one keeps up.
//!
//! tokio wakes a second worker whenever two tasks are ready, and that one wakes a third. Of the threads that
//! follow the store, they most often find nothing to do, and were half of all wake-ups (journal/calm-days.md).
//! tokio wakes no worker that is running a task. So an idle one is given a task that blocks it, and a timer
//! in the kernel lets it go as soon as all the others have been busy for a moment.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::runtime::Builder;

/// The longest that a task waits while workers are in reserve. The first is let go after this, and all
/// the others after half as long again.
const PATIENCE: Duration = Duration::from_millis(3);
/// For so long after that, no worker goes back.
const ALERT: Duration = Duration::from_millis(6);
/// Nor does any while the last such period had more work than one worker could have done.
const PERIOD: Duration = Duration::from_millis(100);

thread_local! {
    /// How many tasks this worker has polled since it woke.
    static POLLS: Cell<usize> = const { Cell::new(0) };
}

pub struct Reserve {
    roll: Mutex<Roll>,
    let_go: Condvar,
    alarm: OwnedFd,
}

/// What the workers are doing.
struct Roll {
    workers: usize,
    asleep: usize,
    held: usize,
    /// The tasks that are on their way to hold a worker.
    summoned: usize,
    /// How many workers have been let go, and have yet to notice.
    released: usize,
    is_alarm_set: bool,
    alert_until: Instant,
    /// The time that all workers have spent on other tasks, up to `counted`.
    busy: Duration,
    counted: Instant,
    /// The same two when the present period began.
    period: (Duration, Instant),
    is_loaded: bool,
}

impl Roll {
    fn new(workers: usize, now: Instant) -> Self {
        Self {
            workers,
            asleep: 0,
            held: 0,
            summoned: 0,
            released: 0,
            is_alarm_set: false,
            alert_until: now,
            busy: Duration::ZERO,
            counted: now,
            period: (Duration::ZERO, now),
            is_loaded: false,
        }
    }

    fn count_until(&mut self, now: Instant) {
        let working = self.workers - self.asleep - self.held;
        self.busy += (now - std::mem::replace(&mut self.counted, now)) * working as u32;
        let (busy, elapsed) = (self.busy - self.period.0, now - self.period.1);
        if busy > PERIOD || elapsed > PERIOD {
            (self.is_loaded, self.period) = (busy > elapsed, (self.busy, now));
        }
    }

    fn can_spare_one(&self) -> bool {
        !self.is_loaded
            && self.counted >= self.alert_until
            && self.held + self.summoned + 1 < self.workers
    }

    fn needs_alarm(&self) -> bool {
        self.asleep == 0 && self.held > 0
    }

    fn is_alert(&self) -> bool {
        self.counted < self.alert_until
    }

    fn release(&mut self, count: usize) {
        (self.held, self.released) = (self.held - count, self.released + count);
        self.alert_until = self.counted + ALERT;
    }
}

impl Reserve {
    /// Gives `builder` so many `workers`, and a reserve. Its runtime must not be dropped, since that
    /// would wait for the workers that are held.
    pub fn of(builder: &mut Builder, workers: usize) -> std::io::Result<Arc<Self>> {
        let reserve = Arc::new(Self {
            roll: Mutex::new(Roll::new(workers, Instant::now())),
            let_go: Condvar::new(),
            alarm: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
        });
        let [watched, sleeping, waking] = [(); 3].map(|()| reserve.clone());
        let watchdog = std::thread::Builder::new().name("reserve".into());
        watchdog.spawn(move || watched.answer_alarms())?;
        builder
            .worker_threads(workers)
            .on_thread_park(move || sleeping.fall_asleep())
            .on_thread_unpark(move || {
                POLLS.set(0);
                waking.change(|roll| roll.asleep -= 1);
            })
            .on_after_task_poll(|_| POLLS.set(POLLS.get() + 1));
        Ok(reserve)
    }

    /// Lets all workers go, for a moment.
    pub fn release_all(&self) {
        self.change(|roll| roll.release(roll.held));
        self.let_go.notify_all();
    }

    fn change<T>(&self, change: impl FnOnce(&mut Roll) -> T) -> T {
        let mut roll = self.roll.lock();
        roll.count_until(Instant::now());
        let outcome = change(&mut roll);
        if roll.is_alarm_set != roll.needs_alarm() {
            roll.is_alarm_set = roll.needs_alarm();
            self.set_alarm(match roll.is_alarm_set {
                true if roll.is_alert() => PATIENCE / 2,
                true => PATIENCE,
                false => Duration::ZERO,
            });
        }
        outcome
    }

    /// Zero turns it off.
    fn set_alarm(&self, delay: Duration) {
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("it is short"),
        };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }

    fn answer_alarms(&self) {
        loop {
            // A signal can end the wait too, and one needless release does no harm.
            _ = rustix::io::read(&self.alarm, &mut [0_u8; 8]);
            let count = self.change(|roll| {
                let count = match std::mem::take(&mut roll.is_alarm_set) {
                    true if roll.is_alert() => roll.held,
                    true => 1,
                    false => return 0,
                };
                roll.release(count);
                count
            });
            (0..count).for_each(|_| _ = self.let_go.notify_one());
        }
    }

    fn fall_asleep(self: &Arc<Self>) {
        let summons = self.change(|roll| {
            roll.asleep += 1;
            let summons = roll.can_spare_one();
            roll.summoned += usize::from(summons);
            summons
        });
        if summons {
            tokio::spawn(self.clone().take_worker());
        }
    }

    /// A worker has two places that no other can steal from, and both must be empty before it is held. One is
    /// for the tasks that have yielded, so it must not have polled any. The other is for the task that was
    /// woken last. A new task takes that place, and runs next.
    async fn take_worker(self: Arc<Self>) {
        let (thread, is_first) = (std::thread::current().id(), POLLS.get() == 0);
        tokio::spawn(async move {
            let is_clear = is_first && POLLS.get() == 1 && std::thread::current().id() == thread;
            let is_held = self.change(|roll| {
                roll.summoned -= 1;
                let is_held = is_clear && roll.can_spare_one();
                roll.held += usize::from(is_held);
                is_held
            });
            if is_held {
                let mut roll = self.roll.lock();
                self.let_go.wait_while(&mut roll, |it| it.released == 0);
                roll.released -= 1;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;
    use tokio::runtime::Runtime;
    use tokio::task::yield_now;

    use super::*;

    const WORKERS: usize = 6;

    fn start() -> (&'static Runtime, Arc<Reserve>) {
        let mut builder = Builder::new_multi_thread();
        let reserve = Reserve::of(&mut builder, WORKERS).unwrap();
        (
            Box::leak(builder.enable_all().build().unwrap().into()),
            reserve,
        )
    }

    #[test]
    fn an_idle_runtime_holds_all_workers_but_one_and_lets_them_go_when_that_one_blocks() {
        let (runtime, reserve) = start();
        for _ in 0..3 {
            while reserve.roll.lock().held < WORKERS - 1 {
                runtime.block_on(runtime.spawn(async {})).unwrap();
                std::thread::sleep(ALERT);
            }
            let all_at_work = Arc::new(Barrier::new(WORKERS));
            let tasks = (0..WORKERS).map(|_| {
                let all_at_work = all_at_work.clone();
                runtime.spawn(async move { all_at_work.wait().is_leader() })
            });
            let leaders = runtime.block_on(join_all(tasks)).into_iter().flatten();
            assert_eq!(leaders.filter(|it| *it).count(), 1);
        }
    }

    /// A task that is left with a held worker would never end.
    #[test]
    fn sockets_timers_and_yields_go_on_while_workers_come_and_go() {
        let (runtime, reserve) = start();
        let converse = async |rounds: u8| {
            let (mut near, mut far) = UnixStream::pair().unwrap();
            tokio::spawn(async move {
                while let Ok(byte) = far.read_u8().await {
                    yield_now().await;
                    far.write_u8(byte).await.unwrap();
                }
            });
            for round in 0..rounds {
                near.write_u8(round).await.unwrap();
                assert_eq!(near.read_u8().await.unwrap(), round);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        for _ in 0..40 {
            reserve.release_all();
            let tasks = (0..4).map(|_| runtime.spawn(converse(12)));
            runtime
                .block_on(join_all(tasks))
                .into_iter()
                .for_each(Result::unwrap);
        }
    }

    #[test]
    fn no_worker_is_spared_while_there_is_more_work_than_one_can_do() {
        let began = Instant::now();
        let mut roll = Roll::new(4, began);
        for (period, asleep, can_spare) in
            [(1, 2, false), (2, 3, true), (3, 0, false), (4, 4, true)]
        {
            roll.asleep = asleep;
            roll.count_until(began + 2 * PERIOD * period);
            assert_eq!(roll.can_spare_one(), can_spare, "{asleep} asleep");
        }
    }
}
