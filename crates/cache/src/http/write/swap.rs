//! Carries a write out, as one compare-and-swap at the store.
//!
//! It starts from the version that the cache has in memory, with no proof that this is the latest.
//! A swap that succeeds is that proof, so the usual write takes one round trip. One that fails brings
//! the latest version. Any other answer, such as a 404, a conflict or "nothing to change", is given
//! only for a version that the store has shown since the request arrived.

use std::sync::Arc;

use bytes::Bytes;
use http::header::{CONTENT_TYPE, WARNING};
use http::{HeaderValue, Response, StatusCode};
use tidemark_etcd::WriteError;
use tidemark_history::Revision;
use tidemark_kube::Status;
use tidemark_kube::write::{
    Access, Change, DELETION_MARK_BYTES, Effect, MAX_BUDGET, Outcome, Write, WriteVerb,
    is_over_budget,
};
use tidemark_kv::Error;
use tidemark_mirror::Mirror;
use tidemark_mirror::source::Age;
use tidemark_net::Permit;
use tidemark_proto::etcdserverpb::TxnResponse;
use tonic::Code;

use super::contention::Turn;
use super::rights::WriteRights;
use super::transaction::{Expected, Found, Keys, Version};
use super::{memory_for, wait_in};
use crate::http::objects::unix_time;
use crate::http::{Call, warning};
use crate::refused_write::is_refused_write;

/// Work on more bytes than this leaves the threads that deliver events. So large a version is also
/// read from the store and not from memory, since it would be too costly to compare.
const SMALL_BYTES: usize = 32 << 10;
/// What a write takes shows only as it runs, so one that has spent its budget starts over with the
/// next. The first suffices for nearly all. For the others it waits, and they count as large work.
/// It holds its budget while it waits for the store, so the steps are small where writes are common.
const BUDGETS: [usize; 6] = [2 << 20, 4 << 20, 8 << 20, 16 << 20, 32 << 20, MAX_BUDGET];
/// So many generated names are tried, as in kube-apiserver.
const MAX_NAMES: usize = 8;

struct Swap<'a> {
    call: &'a Call,
    store: &'a Mirror,
    change: Arc<Change>,
    rights: Arc<WriteRights>,
    keys: Keys,
    /// What the object's key is thought to hold.
    version: Option<Version>,
    /// Whether the store has shown that since the request arrived.
    is_proven: bool,
    /// Whether another write has replaced such a version first.
    has_lost_race: bool,
    turn: Option<Turn>,
    may_have_written: &'a mut bool,
}

/// Sets `may_have_written` for as long as a failure would not mean that nothing has changed.
pub async fn run(
    call: &Call,
    mut write: Write,
    rights: WriteRights,
    (body, memory): (Bytes, &mut Permit),
    may_have_written: &mut bool,
) -> Result<Response<Vec<u8>>, Status> {
    // A version that the client has from a lost history could match a write that it has never seen.
    if write.verb != WriteVerb::Create
        && let Err(why) = call.validity().await?.check_verdict()
    {
        return Err(call.retry_later(why.explanation()));
    }
    let rights = Arc::new(rights);
    let budget_above = |least| BUDGETS.into_iter().find(|it| *it > least);
    write.budget = budget_above(memory_for(body.len())).unwrap_or(MAX_BUDGET);
    loop {
        // It holds no smaller budget and no turn while it waits, so writes cannot block each other.
        let _reserved = match is_large(&write) {
            true => Some(wait_in(&call.api.writes.large_budgets, call, write.budget).await?),
            false => None,
        };
        let received = (body.clone(), &mut *memory);
        let attempt = run_within_budget(
            call,
            write.clone(),
            rights.clone(),
            received,
            may_have_written,
        );
        match (attempt.await, budget_above(write.budget)) {
            (Err(refusal), Some(larger)) if is_over_budget(&refusal) => write.budget = larger,
            (outcome, _) => return outcome,
        }
    }
}

fn is_large(write: &Write) -> bool {
    write.budget > BUDGETS[0]
}

async fn run_within_budget(
    call: &Call,
    write: Write,
    rights: Arc<WriteRights>,
    (body, memory): (Bytes, &mut Permit),
    may_have_written: &mut bool,
) -> Result<Response<Vec<u8>>, Status> {
    let store = call.api.store.mirror().ok_or_else(Status::unknown_path)?;
    let (body_bytes, has_large_budget) = (body.len(), is_large(&write));
    let is_small = move |bytes| bytes <= SMALL_BYTES && !has_large_budget;
    let change = work(call, is_small(body_bytes), move || {
        write.with_body(&body, rand::random())
    })
    .await?;
    let mut swap = Swap {
        call,
        store,
        keys: Keys {
            object: change.key().into(),
            record: Bytes::copy_from_slice(store.definitions().key()),
        },
        change: change.into(),
        rights,
        version: None,
        is_proven: false,
        has_lost_race: false,
        turn: None,
        may_have_written,
    };
    swap.guess().await?;
    let mut names = 1;
    loop {
        let bytes = body_bytes + swap.version.as_ref().map_or(0, |it| it.value.len());
        if bytes > SMALL_BYTES {
            memory.resize(memory_for(bytes));
        }
        let (change, rights, version) = (
            swap.change.clone(),
            swap.rights.clone(),
            swap.version.clone(),
        );
        let decision = work(call, is_small(bytes), move || {
            decide(&change, &rights, version.as_ref())
        })
        .await;
        let write = &swap.change.write;
        let (outcome, revision) = match decision {
            Ok(mut outcome) if outcome.effect != Effect::Nothing && !write.is_dry_run => {
                // It keeps its parsed objects while it waits for the store.
                if !has_large_budget && outcome.spent > memory_for(bytes) {
                    memory.resize(outcome.spent);
                }
                if let Some(doubted) = swap.doubted_version()
                    && Box::pin(swap.renew_if_required(doubted, is_small(bytes))).await?
                {
                    continue;
                }
                match swap.send(&mut outcome).await? {
                    Some(revision) => (outcome, Some(revision)),
                    None => continue,
                }
            }
            // No version could make it valid, and its key may be no object's.
            Err(refusal) if write.verb == WriteVerb::Create && swap.version.is_none() => {
                Box::pin(call.api.prove_definitions(&call.definitions)).await?;
                return Err(refusal);
            }
            _ if !swap.is_proven => {
                swap.read().await?;
                continue;
            }
            Ok(outcome) => (outcome, None),
            Err(refusal) => {
                let other = swap.change.with_another_name(rand::random());
                swap.change = other.filter(|_| names < MAX_NAMES).ok_or(refusal)?.into();
                (swap.keys.object, swap.version, swap.is_proven) =
                    (swap.change.key().into(), None, false);
                names += 1;
                continue;
            }
        };
        let change = swap.change;
        return Ok(work(call, is_small(bytes), move || {
            answer(&change.write, outcome, revision)
        })
        .await);
    }
}

impl Swap<'_> {
    /// Takes the version from memory, if the cache has a copy of all keys.
    async fn guess(&mut self) -> Result<(), Status> {
        if self.store.is_cut_off() {
            // The client's next attempt should get the chance of another cache.
            self.call.transfer.connection.close_gracefully();
            return Err(self
                .call
                .retry_later("the cache cannot reach the store, and nothing was changed"));
        }
        let view = self.call.position(Age::Any).await?;
        let record =
            (self.change.write.verb != WriteVerb::Create).then(|| view.head.get(&self.keys.object));
        self.version =
            (record.flatten().filter(|it| it.value.len() <= SMALL_BYTES)).map(|it| Version {
                value: Bytes::copy_from_slice(&it.value.read()),
                revision: it.mod_revision,
                lease: it.lease,
            });
        Ok(())
    }

    async fn read(&mut self) -> Result<(), Status> {
        let answer = self
            .store
            .txn_for(self.call.transfer.meter.flow, self.keys.read())
            .await;
        self.learn(answer.map_err(|why| self.refusal(&why))?).await
    }

    /// The version, if etcd may have given its revision to a lost one too.
    fn doubted_version(&self) -> Option<Version> {
        let is_doubted = |it: &&Version| self.store.validity().is_version_in_doubt(it.revision);
        self.version.as_ref().filter(is_doubted).cloned()
    }

    /// If the write has `doubted` as its precondition, gives that a new revision, and says so.
    ///
    /// A writer that has read the lost version sends the same number as one that has read this one.
    /// Both then get a conflict, and whoever reads again has a revision that is beyond doubt.
    async fn renew_if_required(
        &mut self,
        doubted: Version,
        is_small: bool,
    ) -> Result<bool, Status> {
        let renewal = self.keys.renewal(doubted.revision);
        let (change, rights) = (self.change.clone(), self.rights.clone());
        let renewed = Version {
            revision: doubted.revision + 1,
            ..doubted
        };
        // A trial finds a precondition in every form, such as a test in a JSON patch.
        let takes_any_revision = move || decide(&change, &rights, Some(&renewed)).is_ok();
        if work(self.call, is_small, takes_any_revision).await {
            return Ok(false);
        }
        match self
            .store
            .txn_for(self.call.transfer.meter.flow, renewal)
            .await
        {
            Ok(_) => self.read().await.map(|()| true),
            // A full etcd takes only deletions, and only they make room.
            Err(why) if Error::NoSpace.is(why.status()) => Ok(false),
            Err(why) => Err(self.refusal(&why)),
        }
    }

    /// Puts the outcome's value, or deletes the key. Returns the revision of that, or `None` if it must be decided again.
    async fn send(&mut self, outcome: &mut Outcome) -> Result<Option<Revision>, Status> {
        let value = outcome.value.take().map(Bytes::from);
        let is_large_value = value.as_ref().is_some_and(|it| it.len() > SMALL_BYTES);
        let api = &self.call.api;
        // Only a write that has been allowed gets here, so nobody can hold up another's object.
        if self.turn.is_none()
            && let Some(line) = api
                .writes
                .contended
                .line(&self.keys.object, self.has_lost_race)
        {
            self.turn = line.clone().try_lock_owned().ok();
            if self.turn.is_none() {
                // Those ahead of it will have replaced its version.
                self.turn = Some(line.lock_owned().await);
                return self.read().await.map(|()| None);
            }
        }
        // A restored etcd uses its revisions again, and the cache may not have noticed yet.
        let compares_value =
            !self.is_proven && self.version.is_some() && self.store.store_kind().is_etcd();
        // A value that fits in etcd by itself might not fit beside the one that it replaces.
        if compares_value && is_large_value {
            return self.read().await.map(|()| None);
        }
        let expires = value.is_some() && self.change.write.collection.holds_events();
        let lease = match expires {
            // Boxed, because few writes get here and all would pay for its size.
            true => {
                Box::pin(
                    api.writes
                        .event_lease
                        .get(self.store, api.settings.event_ttl),
                )
                .await
            }
            false => Ok(self.version.as_ref().map_or(0, |it| it.lease)),
        };
        let lease = lease.map_err(|why| self.refusal(&why))?;
        let expected = Expected {
            object: self.version.as_ref(),
            compares_value,
            record: self.call.definitions.revision,
        };
        let mut request = self.keys.swap(expected, value.map(|it| (it, lease)));
        // Only etcd knows its limit, so it is left to refuse an object that it could not mark later.
        if is_large_value && outcome.needs_room_for_mark() && self.store.store_kind().is_etcd() {
            request.compare.push(self.keys.padding(DELETION_MARK_BYTES));
        }
        *self.may_have_written = true;
        let answer = self
            .store
            .txn_for(self.call.transfer.meter.flow, request)
            .await;
        *self.may_have_written = matches!(
            &answer,
            Ok(TxnResponse {
                succeeded: true,
                ..
            }) | Err(WriteError::Unknown(_))
        );
        match answer {
            Ok(answer) if answer.succeeded => {
                self.turn = None;
                return Ok(Some(Revision(answer.header.unwrap_or_default().revision)));
            }
            Ok(answer) => {
                self.has_lost_race = self.is_proven;
                self.learn(answer).await?;
            }
            Err(WriteError::Refused(why)) if expires && Error::LeaseNotFound.is(&why) => {
                api.writes.event_lease.forget(lease).await
            }
            Err(WriteError::Unknown(why)) => return Err(self.call.retry_later(why.message())),
            Err(why) => return Err(self.refusal(&why)),
        }
        Ok(None)
    }

    async fn learn(&mut self, answer: TxnResponse) -> Result<(), Status> {
        let (call, definitions) = (self.call, &self.call.definitions);
        let found = Found::in_answer(answer)
            .ok_or_else(|| call.retry_later("the store's answer is malformed"))?;
        if found.record > definitions.revision {
            self.store.request_probe();
            Box::pin(self.store.definitions().replaced(definitions)).await;
        }
        (self.version, self.is_proven) = (found.object, true);
        call.require_current_definitions()
    }

    /// The answer when a call to the store has failed, and has left the object as it was.
    fn refusal(&self, failure: &WriteError) -> Status {
        let (status, why) = (failure.status(), failure.status().message());
        match status.code() {
            Code::PermissionDenied => Status::forbidden(
                &self.change.write.collection,
                &format!("the store does not let this cache write it: {why}"),
            ),
            _ if failure.is_too_large() => Status::too_large(why),
            code if code == Code::InvalidArgument || is_refused_write(status) => {
                Status::refused_by_store(why)
            }
            _ => self.call.retry_later(format!("nothing was changed: {why}")),
        }
    }
}

/// Judges the write against one `version` of its key.
fn decide(
    change: &Change,
    rights: &WriteRights,
    version: Option<&Version>,
) -> Result<Outcome, Status> {
    let (key, version) = (&change.key(), version.map(|it| (&*it.value, it.revision)));
    change.apply_if(version, unix_time(), |access| match access {
        Access::Stored(object) => rights.check_stored(key, object),
        Access::New(object) => rights.check_new(key, object),
    })
}

fn answer(write: &Write, outcome: Outcome, revision: Option<Revision>) -> Response<Vec<u8>> {
    let warnings = Vec::from_iter(outcome.warnings.iter().map(|it| (WARNING, warning(it))));
    let is_new = outcome.is_new;
    let (body, encoding) = write.answer(outcome, revision);
    let (mut response, content_type) = (
        Response::new(body),
        HeaderValue::from_static(encoding.content_type()),
    );
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response.headers_mut().extend(warnings);
    if is_new {
        *response.status_mut() = StatusCode::CREATED;
    }
    response
}

/// Does a `step`, on this thread if it `is_small`, and charges it to the call.
async fn work<T: Send + 'static>(
    call: &Call,
    is_small: bool,
    step: impl FnOnce() -> T + Send + 'static,
) -> T {
    match is_small {
        true => call.transfer.meter.timed(step),
        false => call.api.on_other_cores(&call.transfer, step).await,
    }
}
