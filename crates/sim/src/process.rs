//! A simulated process: a runtime of its own, whose clock moves only when it is stepped.
//!
//! Dropping it is a crash, and not stepping it is a freeze.

use std::cell::{Cell, RefCell};
use std::sync::Once;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// A task that yields for ever would otherwise hang the run, since time never passes for it.
const MAX_POLLS_PER_STEP: u32 = 2_000_000;

// One thread runs one world at a time.
thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static POLLS: Cell<u32> = const { Cell::new(0) };
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// The world's time. No server can see it.
pub fn now() -> Duration {
    NOW.get()
}

/// Microseconds since 1970 by a clock that is right, which is past every first revision.
pub fn revision_from_clock() -> i64 {
    1_800_000_001_000_000 + now().as_micros() as i64
}

pub fn set_now(now: Duration) {
    NOW.set(now);
}

/// Takes the message of the first panic on this thread since the last call.
pub fn take_panic() -> Option<String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert(panic.to_string()));
            print(panic);
        }));
    });
    FIRST_PANIC.take()
}

pub struct Process {
    runtime: Runtime,
    span: tracing::Span,
}

impl Process {
    pub fn new(name: &str, seed: u64) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        make_replayable(&mut builder, seed);
        Self {
            runtime: builder.build().expect("it starts no thread"),
            span: tracing::error_span!("on", name),
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Runs its tasks until its clock has moved by `time`.
    pub fn step(&self, time: Duration) {
        self.run(async { tokio::time::sleep(time).await });
    }

    /// Moves its clock at once, so that every timer in between is late.
    pub fn jump(&self, time: Duration) {
        self.run(tokio::time::advance(time));
    }

    fn run(&self, future: impl Future<Output = ()>) {
        POLLS.set(0);
        self.span.in_scope(|| self.runtime.block_on(future));
    }
}

#[cfg(tokio_unstable)]
fn make_replayable(builder: &mut Builder, seed: u64) {
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.on_before_task_poll(|task| {
        POLLS.set(POLLS.get() + 1);
        assert!(
            POLLS.get() != MAX_POLLS_PER_STEP,
            "the task from {} spins",
            task.spawned_at()
        );
    });
}

#[cfg(not(tokio_unstable))]
fn make_replayable(_: &mut Builder, _: u64) {
    panic!("RUSTFLAGS overrides .cargo/config.toml; add `--cfg tokio_unstable` to it");
}
