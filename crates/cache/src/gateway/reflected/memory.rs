//! A cache with only the Kubernetes API, as the gateway sees it. It answers reads, and knows nothing of the store.

use std::sync::Arc;

use anyhow::bail;
use axum::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::Response;
use http::request::Parts;
use tidemark_gateway::{
    Ending, Kind, KindName, Memory, NotProven, OwnToken, Recording, Reflection, State, Supply,
};
use tidemark_history::Revision;
use tidemark_kube::{Expiry, Status};
use tidemark_mirror::Settings;
use tidemark_net::threads::run_apart;
use tidemark_net::{Identity, Peer};
use tidemark_replica::Validity;
use tokio::sync::watch;

use super::follower::follow;
use super::source::Reflected;
use super::store::ReflectedKinds;
use super::writer::{IDENTITY, Writer};
use crate::HttpApi;
use crate::gateway::memory::{
    catalog_of, definition_of, expiry_event, kinds_in, lacks_first_choice, own_token,
};
use crate::gateway::shown::Admitter;
use crate::http::Store;

/// How long the last deletions of a kind that is gone have to reach its watchers.
const LAST_DELETIONS: std::time::Duration = std::time::Duration::from_secs(2);
/// How long they may wait before that, for a reading of its CRD.
const FLUSH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);
const NO_STORE: &str = "the cache has no --upstream";

pub struct ApiOnlyMemory {
    pub http: Arc<HttpApi>,
    pub kinds: Arc<ReflectedKinds>,
    /// They bound the past that is kept of each kind.
    pub settings: Settings,
}

impl ApiOnlyMemory {
    /// The keys under it exist only in this cache.
    fn root(&self) -> String {
        format!("{}/", self.settings.root().trim_end_matches('/'))
    }
}

#[async_trait::async_trait]
impl Memory for ApiOnlyMemory {
    async fn read(
        &self,
        peer: &Peer,
        user: Identity<'_>,
        kind: &KindName,
        request: &Parts,
    ) -> Response<Body> {
        let kind = self.kinds.kinds.read().get(kind).cloned();
        let (outcome, is_unproven) = match kind {
            Some(kind) if lacks_first_choice(&kind.replica.catalog.collections()[0], request) => {
                (Err(Status::not_shown()), false)
            }
            Some(kind) => match (self.http)
                .serve_authorized(peer, user, &kind.replica.catalog, kind.clone(), request)
                .await
            {
                // Unlike a watch, a list that is too old for the window may not be for kube-apiserver.
                Err(refusal) if refusal.code == 410 => (Err(Status::not_shown()), false),
                Err(refusal) if refusal.code == 503 => (Err(refusal), true),
                outcome => (outcome, false),
            },
            None => (
                Err(Status::too_many_requests(
                    "the cache is listing this kind again",
                    1,
                )),
                false,
            ),
        };
        let mut response = self.http.deliver(peer, request, outcome);
        if is_unproven {
            response.extensions_mut().insert(NotProven);
        }
        response
    }

    fn built_in_kinds(&self) -> Vec<Kind> {
        kinds_in(&self.kinds.definitions().current().catalog, &self.root())
    }

    fn reflect(&self, kind: &Kind, reflection: Reflection) -> BoxFuture<'static, Ending> {
        let mut definition = definition_of(kind);
        definition.minor_release =
            (reflection.minor_release).filter(|_| definition.differs_by_release());
        let catalog = match catalog_of(&self.root(), [definition].into_iter()) {
            Ok(catalog) => Arc::new(catalog),
            Err(why) => return Box::pin(std::future::ready(Ending::Unsupported(why.to_string()))),
        };
        let (writer, kinds, name) = (
            Writer::new(Admitter { catalog }),
            self.kinds.clone(),
            kind.name(),
        );
        let (upstream, defined_at) = (
            Some(reflection.upstream.clone()),
            Revision(reflection.defined_at),
        );
        let reflected = Reflected::new(&writer, upstream, defined_at, kinds.metrics.clone());
        kinds.kinds.write().insert(name.clone(), reflected.clone());
        kinds.count_run(name.clone());
        let entered = scopeguard::guard(reflected.clone(), move |reflected| {
            kinds.kinds.write().remove(&name);
            reflected.ended.cancel();
        });
        let following = follow(reflected, writer, reflection, self.settings.clone());
        Box::pin(async move {
            let _entered = entered;
            run_apart(following).await
        })
    }

    async fn finish(&self, kind: &KindName) {
        // Before its first list a kind has no watchers, and nothing that could be flushed.
        let upstream = (self.kinds.kinds.read().get(kind))
            .filter(|it| it.replica.history.view().has_state)
            .and_then(|it| it.upstream.clone());
        if let Some(upstream) = upstream {
            _ = tokio::time::timeout(FLUSH_TIMEOUT, upstream.flush()).await;
            tokio::time::sleep(LAST_DELETIONS).await;
        }
    }

    fn expire_watch(&self, peer: &Peer, request: &Parts, message: String) -> Response<Body> {
        (self.http).end_watch(
            peer,
            request,
            Status::expired(Expiry::OtherHistory, message),
        )
    }

    fn note_expiry(&self, cause: Expiry, message: String) {
        (self.http.metrics).count_refusal(&Status::expired(cause, message));
    }

    fn expiry_event(&self, content_type: &str, message: String) -> Bytes {
        expiry_event(content_type, message)
    }

    fn own_token(&self, token: &str) -> Option<OwnToken> {
        own_token(token, IDENTITY, &self.root())
    }

    async fn follow(&self, _: &Kind, _: Supply) -> Ending {
        Ending::Unsupported(NO_STORE.into())
    }

    fn state(&self) -> Option<Box<dyn State>> {
        None
    }

    fn last_state(&self) -> Option<Box<dyn State>> {
        None
    }

    fn has_lost_touch(&self) -> bool {
        false
    }

    async fn prove_fresh(&self) -> anyhow::Result<()> {
        bail!(NO_STORE)
    }

    async fn store_revision(&self) -> anyhow::Result<i64> {
        bail!(NO_STORE)
    }

    fn restores(&self) -> u64 {
        0
    }

    async fn validity(&self) -> Validity {
        Validity::default()
    }

    fn hold_defaults(&self, _: &str) -> watch::Receiver<Recording> {
        watch::channel(Recording::Refused(NO_STORE.into())).1
    }

    fn is_single_change(&self, _: i64) -> bool {
        false
    }

    async fn leave_split_revision(&self) {}
}
