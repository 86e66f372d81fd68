//! Keeps a read from being served, or from going on, under other definitions than it began with.
//!
//! A [`Call`] is parsed under the mirror's [`Definitions`] of that moment. It uses a view or a cursor
//! only if they are still the current ones afterwards. Otherwise it fails, and is made again.

use std::sync::Arc;

use http::request::Parts;
use tidemark_kube::Status;
use tidemark_mirror::source::{Age, Refusal};
use tidemark_mirror::{Admission, BACKFILL_TIMEOUT, Definitions};
use tokio::time::timeout;

use super::{Call, HttpApi};
use crate::timing::RETRY_AFTER;

/// No declaration changes what these answer, and clients use them to see whether a server is there.
const FIXED_PATHS: [&str; 3] = ["/", "/version", "/version/"];

/// One try at answering a request.
pub struct Attempt {
    pub definitions: Arc<Definitions>,
    pub is_first: bool,
}

impl Attempt {
    pub fn first(api: &HttpApi) -> Self {
        Self {
            definitions: api.store.definitions().current(),
            is_first: true,
        }
    }

    /// Whether the definitions have changed since it began. It then stands for the next attempt.
    pub fn repeats(&mut self, api: &HttpApi) -> bool {
        let earlier = std::mem::replace(self, Self::first(api));
        self.is_first = false;
        !Arc::ptr_eq(&earlier.definitions, &self.definitions)
    }
}

impl HttpApi {
    /// Call with an `answer` that comes from the definitions alone, with no view: a document of
    /// discovery, or a refusal. Clients keep the one and do not retry the other, so it stands only
    /// if the definitions are proven.
    pub(super) async fn catch_up_for<T>(
        &self,
        request: &Parts,
        Attempt { definitions, .. }: &Attempt,
        answer: Result<T, Status>,
    ) -> Result<T, Status> {
        let asks_for_retry = answer.as_ref().is_err_and(|it| it.code == 429);
        if !asks_for_retry && !FIXED_PATHS.contains(&request.uri.path()) {
            self.prove_definitions(definitions).await?;
        }
        answer
    }

    /// Succeeds only if `definitions` have every change that the store had confirmed before this call.
    /// It fails with a 429, after which an [`Attempt`] repeats if there are newer ones.
    pub(super) async fn prove_definitions(
        &self,
        definitions: &Arc<Definitions>,
    ) -> Result<(), Status> {
        let proof = self.source.position(Age::Fresh).await;
        let why = match (proof, definitions.refusal()) {
            (_, Some(why)) => why.into(),
            (Err(Refusal::Unproven(why)), _) => why.to_string(),
            (Ok(_), _) if self.store.definitions().is_current(definitions) => return Ok(()),
            _ => "the cache has yet to read its collections from the store".into(),
        };
        let wait = self.jitter(RETRY_AFTER).as_secs() as u32;
        Err(Status::too_many_requests(why, wait))
    }
}

impl Call {
    /// Fails unless the read is served under its definitions, and then waits for their revision.
    pub async fn wait_for_definitions(&self) -> Result<(), Status> {
        if let Some(key) = &self.read.collection().unknown_key {
            return Err(self.retry_later(format!(
                "the store declares {} with {key:?}, which this cache does not know: upgrade it",
                self.read.collection().resource()
            )));
        }
        let has_reached = || self.source.history().view().revision() >= self.definitions.revision;
        match self.definitions.admit(&self.read) {
            Admission::Since(_) if has_reached() => {}
            // Boxed, because few reads get here and all would pay for its size.
            admission => Box::pin(self.wait_for_admission(admission)).await?,
        }
        match (self.definitions.catalog).root_if_default_events(self.read.collection()) {
            Some(root) => Box::pin(self.require_events_in_store(root)).await,
            None => Ok(()),
        }
    }

    async fn wait_for_admission(&self, admission: Admission) -> Result<(), Status> {
        // A cache that cannot serve at all has a better reason to give. A stale view may not give a
        // consistent read one that no longer holds.
        let age = match self.read.verb.is_consistent() || matches!(admission, Admission::Since(_)) {
            true => Age::Fresh,
            false => Age::Any,
        };
        let keeper = self.api.store.definitions();
        // A read that leaves the barrier early keeps its place there. So the crowd that waits for a
        // cache to start must not leave when the definitions are first read, or it would count twice.
        let are_known = self.definitions.are_known();
        tokio::select! {
            biased;
            () = keeper.replaced(&self.definitions), if are_known => {}
            view = self.position(age) => drop(view?),
        }
        self.require_current_definitions()?;
        let has_keys = || !self.api.source.history().view().head.records().is_empty();
        let why = match admission {
            Admission::Since(_) => return Ok(()),
            // Its prefix may be mistyped, and a record would keep out the right one.
            Admission::OnceRecorded if self.source.abilities().has_fallback && !has_keys() => {
                return Err(Status::not_shown());
            }
            Admission::OnceRecorded => {
                let recorded = timeout(BACKFILL_TIMEOUT, keeper.record(&self.definitions));
                let unfinished = || Err("the cache is recording its collections".into());
                self.hold(async { recorded.await.unwrap_or_else(|_| unfinished()) })
                    .await?;
                return self.require_current_definitions();
            }
            Admission::Never => self.definitions.refusal(),
        };
        // The client's next attempt should get the chance of another cache.
        self.transfer.connection.close_gracefully();
        Err(self.retry_later(why.unwrap_or("the cache has yet to read its collections")))
    }

    /// Call after getting a view or a cursor, which may otherwise belong to later definitions.
    pub fn require_current_definitions(&self) -> Result<(), Status> {
        match self.api.store.definitions().is_current(&self.definitions) {
            true => Ok(()),
            false => Err(self.retry_later("the collections have just been redefined")),
        }
    }
}
