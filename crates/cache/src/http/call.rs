//! One read that is being answered, and the refusals that depend on who asks.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use tidemark_gateway::{Seat, ServerTimeout, Withdrawn};
use tidemark_kube::{Decoded, Defect, Read, Status};
use tidemark_mirror::selection::unreadable;
use tidemark_mirror::source::Source;
use tidemark_mirror::{Definitions, Record};
use tidemark_net::{Permit, State};
use tokio::time::Instant;

use super::HttpApi;
use super::rights::Rights;
use crate::http::transfers::Transfer;
use crate::timing::{CLOSING_GRACE, RETRY_AFTER};

pub struct Call {
    pub api: Arc<HttpApi>,
    pub read: Read,
    /// Those under which `read` was parsed.
    pub definitions: Arc<Definitions>,
    pub source: Arc<dyn Source>,
    pub transfer: Arc<Transfer>,
    /// When it last got a view of the present window. Only a later loss of the window concerns it.
    pub viewed: Mutex<Instant>,
    pub may_gzip: bool,
    pub rights: Rights,
    /// Cancelled when a gateway no longer lets memory answer this watch.
    pub withdrawn: Option<Withdrawn>,
    /// Behind a gateway, the timeout of a watch that names none. The watcher takes it.
    pub server_timeout: Mutex<Option<ServerTimeout>>,
    /// The seats in the operator's priority level, if they are to be taken only once there is a state.
    pub seat: Option<Seat>,
}

impl Call {
    /// A node is not told the names of objects that it may not read.
    pub fn may_name_others(&self) -> bool {
        matches!(self.rights, Rights::Collection)
    }

    /// A refusal that makes clients ask again, each at its own time, and not list again.
    pub fn retry_later(&self, why: impl ToString) -> Status {
        let wait = self.api.jitter(RETRY_AFTER);
        Status::too_many_requests(why.to_string(), wait.as_secs() as u32)
    }

    /// The seat that a watch holds while it is open.
    pub fn admit_watch(&self) -> Result<Permit, Status> {
        let why = "too many watches are open; the limit is set by --max-watches";
        (self.api.transfers.admit_watch(&self.transfer)).ok_or_else(|| self.retry_later(why))
    }

    /// The error of an answer that would have to hold `record`. It names the key unless the value may
    /// be one that the caller has no right to.
    pub fn unreadable(&self, record: &Record) -> Status {
        match record.note {
            Some(Decoded::Foreign(encoding)) if !self.may_name_others() => {
                Status::unreadable_collection(self.read.collection(), encoding)
            }
            Some(ref bad) if bad.could_be_anybodys() && !self.may_name_others() => {
                Status::damaged_collection(self.read.collection())
            }
            // Its text quotes the value, which may be another node's object.
            Some(Decoded::Malformed(ref bad))
                if matches!(bad.defect, Defect::OtherObject(_)) && !self.may_name_others() =>
            {
                Status::unreadable_without_cause(&record.key)
            }
            _ => unreadable(record),
        }
    }

    /// Waits for `step`, unless the connection is told to close first. One that is only being
    /// rebalanced should still get its prompt answers, so there is a grace.
    pub async fn hold<T, E: ToString>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Status> {
        let mut step = pin!(step);
        let (connection, mut gives_up) = (&self.transfer.connection, None);
        // The connection polls this when its state changes, so a waiting read needs no waker or timer.
        poll_fn(|cx| {
            let outcome = step.as_mut().poll(cx).map_err(|why| self.retry_later(why));
            if outcome.is_ready() || connection.state() < State::Retired {
                return outcome;
            }
            let gives_up = *gives_up.get_or_insert_with(|| Instant::now() + CLOSING_GRACE);
            connection.wake_at(gives_up);
            match gives_up <= Instant::now() {
                true => Poll::Ready(Err(self.retry_later("the cache is closing this connection"))),
                false => Poll::Pending,
            }
        })
        .await
    }
}
