//! One request's account.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Instant;

use futures::future::BoxFuture;
use http::StatusCode;
use parking_lot::Mutex;
use tidemark_net::{Account, Permit};

use crate::clients::{Handle, Shared, cut};
use crate::heavy_hitters::User;
use crate::ledger::OpenWatch;
use crate::limits::{Level, Matched, Refusal};
use crate::usage::{Activity, Usage};

/// A request goes to the ledger once in each period, and whenever it has used this much weight since.
const UNRECORDED_WEIGHT: u64 = 64 << 10;

/// Counts one request until it is dropped.
pub struct Meter {
    handle: Arc<Handle>,
    user: User,
    state: Mutex<State>,
}

struct State {
    activity: Arc<Activity>,
    /// Not in the ledger yet.
    unrecorded: Usage,
    /// The period in which it last went to the ledger.
    period: u32,
    /// The request itself is counted only once its outcome is known, since that is part of its activity.
    is_counted: bool,
    counts_bytes: bool,
    /// `None` if no limit can apply.
    limits: Option<Matched>,
    /// Whether the limit that is enforced has counted the next chunk already.
    is_prepaid: bool,
    watch: Option<OpenWatch>,
    seats: Option<Box<Permit>>,
    /// Why memory has refused a gateway's attempt.
    message: Option<Box<str>>,
}

impl Meter {
    pub(crate) fn new(handle: Arc<Handle>, user: User, activity: Arc<Activity>) -> Self {
        let ledger = &handle.0.ledger;
        let state = State {
            watch: (activity.is_watch()).then(|| ledger.open_watch(&activity, &user)),
            activity,
            unrecorded: Usage::default(),
            period: ledger.period_number(),
            is_counted: false,
            counts_bytes: true,
            limits: None,
            is_prepaid: false,
            seats: None,
            message: None,
        };
        Self {
            handle,
            user,
            state: state.into(),
        }
    }

    /// For a request that another cache has passed on, and has counted with its bytes.
    pub(crate) fn for_time_only(mut self) -> Self {
        let state = self.state.get_mut();
        (state.is_counted, state.counts_bytes) = (true, false);
        self
    }

    /// The account of an attempt whose outcome may not be the one that the client gets.
    pub(crate) fn without_outcome(self: Arc<Self>) -> Box<dyn Account> {
        Box::new(Attempt(self))
    }

    /// The client gets the answer that a gateway has had from memory.
    pub fn confirm(&self, status: StatusCode) {
        let message = self.state.lock().message.take();
        self.answered(status.as_u16(), message.as_deref());
    }

    /// kube-apiserver gives the answer.
    pub fn note_forwarded(&self) {
        self.amend(&mut self.state.lock(), "forwarded", |it| {
            it.is_forwarded = true
        });
    }

    /// Keeps `seats` until the answer has ended, or until a watch has sent its initial state.
    pub fn hold(&self, seats: Permit) {
        self.state.lock().seats = Some(seats.into());
    }

    /// Holds the request to the file of limits. Returns its level, and why it is refused for how long.
    pub(crate) fn apply_limits(&self) -> (Option<Level>, Option<Refusal>) {
        let state = &mut *self.state.lock();
        state.limits = Some(Matched::default());
        let limits = self.limits(state).expect("they have just been set");
        let level = limits.enforced.as_ref().and_then(|it| it.level());
        let [refusal, report] = [&limits.enforced, &limits.reported]
            .map(|limit| limit.as_ref()?.admit(&self.user, Instant::now()).err());
        if refusal.is_some() {
            self.shared().refused.inc();
        } else if let Some((why, _)) = report {
            self.shared().reported.inc();
            self.amend(state, ("report", &why), |it| {
                it.would_refuse = Some(why.clone());
            });
        }
        (level, refusal)
    }

    fn shared(&self) -> &Shared {
        &self.handle.0
    }

    fn limits<'a>(&self, state: &'a mut State) -> Option<&'a Matched> {
        let matched = state.limits.as_mut()?;
        (self.shared().limits).rematch(matched, &self.user, &state.activity);
        Some(matched)
    }

    /// Moves on to the activity that `edit` makes, which `change` tells from all others.
    fn amend(&self, state: &mut State, change: impl Hash, edit: impl FnOnce(&mut Activity)) {
        let key = self.shared().hasher.hash_one((state.activity.key, change));
        state.activity = self.shared().ledger.activity(key, || {
            let mut amended = Activity::clone(&state.activity);
            edit(&mut amended);
            amended
        });
    }

    fn record(&self, state: &mut State, has_outcome: bool) {
        let ledger = &self.shared().ledger;
        let usage = Usage {
            requests: (has_outcome && !state.is_counted).into(),
            ..std::mem::take(&mut state.unrecorded)
        };
        state.is_counted |= has_outcome;
        state.period = ledger.period_number();
        if usage != Usage::default() {
            ledger.add(&state.activity, &self.user, usage);
        }
    }
}

impl Account for Meter {
    fn charge(&self, used: tidemark_net::Usage) {
        let state = &mut *self.state.lock();
        let counted = |bytes: usize| if state.counts_bytes { bytes as u64 } else { 0 };
        let (sent_bytes, received_bytes) = (counted(used.bytes), counted(used.received));
        state.unrecorded += Usage {
            sent_bytes,
            received_bytes,
            cpu_nanos: used.work.as_nanos() as u64,
            wait_nanos: used.wait.as_nanos() as u64,
            ..Usage::default()
        };
        let is_prepaid = sent_bytes > 0 && std::mem::take(&mut state.is_prepaid);
        if let bytes @ 1.. = sent_bytes + received_bytes
            && let Some(limits) = self.limits(state)
        {
            let unpaid = limits.enforced.iter().filter(|_| !is_prepaid);
            for limit in unpaid.chain(&limits.reported) {
                limit.charge(&self.user, bytes, Instant::now());
            }
        }
        if state.unrecorded.weight() >= UNRECORDED_WEIGHT
            || state.period != self.shared().ledger.period_number()
        {
            self.record(state, state.unrecorded.sent_bytes > 0);
        }
    }

    fn concerns(&self, resource: &str) {
        self.amend(&mut self.state.lock(), ("resource", resource), |it| {
            it.resource = resource.into();
        });
    }

    fn answered(&self, code: u16, message: Option<&str>) {
        let state = &mut *self.state.lock();
        if let Some(why) = reason(code, message).filter(|_| !state.is_counted) {
            self.amend(state, ("refusal", why), |it| it.refusal = Some(why.into()));
        }
        self.record(state, true);
    }

    fn follows(&self) {
        self.state.lock().seats = None;
    }

    fn pause(&self, bytes: usize) -> Option<BoxFuture<'static, ()>> {
        if !self.shared().limits.has_had_any() {
            return None;
        }
        let state = &mut *self.state.lock();
        let limit = self.limits(state)?.enforced.as_ref()?;
        let pause = limit.pay_in_turn(&self.user, bytes as u64);
        state.is_prepaid = true;
        let mut pause = pause?;
        let (handle, user) = (self.handle.clone(), self.user.clone());
        let activity = state.activity.clone();
        Some(Box::pin(async move {
            while !pause.await {
                let mut matched = Matched::default();
                handle.0.limits.rematch(&mut matched, &user, &activity);
                match (matched.enforced).and_then(|it| it.pay_in_turn(&user, bytes as u64)) {
                    Some(next) => pause = next,
                    None => return,
                }
            }
        }))
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        self.record(state, true);
        if let Some(watch) = state.watch.take() {
            self.shared().ledger.close_watch(watch);
        }
    }
}

/// Why a request with this HTTP status or gRPC code was refused, if it was. Only a limit's message is
/// kept. Others name keys and quote values, which a monitor may not read.
fn reason(code: u16, message: Option<&str>) -> Option<&str> {
    match (code, message) {
        // Success, a client that has left, and answers about the objects: "not found" and "conflict".
        (0 | 1 | 5 | 100..400 | 404 | 409, _) => None,
        (8 | 429, Some(message)) => Some(cut(message)),
        (..100, _) => Some(tonic::Code::from_i32(code.into()).description()),
        _ => StatusCode::from_u16(code).ok()?.canonical_reason(),
    }
}

struct Attempt(Arc<Meter>);

impl Account for Attempt {
    fn charge(&self, usage: tidemark_net::Usage) {
        self.0.charge(usage);
    }

    fn concerns(&self, _: &str) {}

    fn answered(&self, _: u16, message: Option<&str>) {
        self.0.state.lock().message = message.map(Into::into);
    }

    fn follows(&self) {
        self.0.follows();
    }
}
