//! Decides whether a read is allowed: from the cache's own state if it can, or else by a review.
//!
//! A yes counts only if it is younger than the request: the review was sent, or the state was proven
//! fresh, after the request arrived. So whatever kube-apiserver refused before then is refused here.
//!
//! A no from either is never final. The request then goes to kube-apiserver, which decides itself.

mod authorizers;
mod hidden_flags;
mod node;
mod rbac;
mod reviews;
mod service_accounts;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Body;
use futures::future::join_all;
use http::{Response, StatusCode};
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use self::authorizers::Authorizers;
use self::rbac::Bindings;
use self::reviews::Reviews;
pub use self::service_accounts::BoundObject;
use crate::Options;
use crate::apiservers::ApiServers;
use crate::attributes::Attributes;
use crate::caller::{Credential, User};
use crate::kinds::Routes;
use crate::memory::SharedMemory;
use crate::metrics::Metrics;
use crate::refusal::Refusal;

/// How long local rules wait for a cache that fills or lags, before a review takes their place.
const PROOF_PATIENCE: Duration = Duration::from_secs(3);

/// How long a right that rests on a pod waits for the cache's copy. Reviews in its place would hand
/// kube-apiserver several requests for each node.
const COPY_PATIENCE: Duration = Duration::from_secs(25);

/// The directories of the stored keys that rights rest on, but for the pods.
pub fn read_prefixes() -> impl Iterator<Item = String> {
    let directories = rbac::PLURALS
        .into_iter()
        .chain(["serviceaccounts", "minions"]);
    directories.map(|it| format!("{it}/"))
}

fn is_bound_to_pod(user: &User) -> bool {
    user.bound_to.iter().any(|it| it.plural == "pods")
}

/// The authorizers whose rules the cache can apply to one user.
#[derive(Clone, Copy)]
struct Rules<'a> {
    /// For the kubelet of this node.
    node: Option<&'a str>,
    rbac: bool,
}

pub struct Rights {
    pub reviews: Reviews,
    pub authorizers: Arc<Authorizers>,
    _reading_flags: AbortOnDropHandle<()>,
    bindings: RwLock<Bindings>,
    memory: SharedMemory,
    routes: Arc<Routes>,
    decided_here: Counter,
}

impl Rights {
    pub fn new(
        options: &Options,
        servers: &Arc<ApiServers>,
        memory: SharedMemory,
        routes: Arc<Routes>,
        metrics: &Metrics,
    ) -> Self {
        let authorizers = Arc::new(Authorizers::new(
            &options.authorization_mode,
            servers.clone(),
        ));
        let reading = tokio::spawn(authorizers.clone().keep_reading());
        Self {
            reviews: Reviews::new(servers, metrics, options.keep_reviews),
            authorizers,
            _reading_flags: AbortOnDropHandle::new(reading),
            bindings: RwLock::default(),
            memory,
            routes,
            decided_here: metrics.local_decisions.clone(),
        }
    }

    /// Who is calling, unless only kube-apiserver can tell. A token may have been revoked a moment
    /// ago, which [`Rights::guard`] or any review as that caller finds out.
    pub async fn authenticate(&self, caller: &Credential) -> Result<Option<Arc<User>>, Refusal> {
        match caller {
            Credential::Certified(user) => Ok(Some(user.clone())),
            Credential::Bearer(token) if let Some(user) = self.verify(token) => {
                Ok(Some(user.into()))
            }
            Credential::Bearer(_) => Box::pin(self.reviews.holder(caller)).await,
            Credential::Anonymous => Ok(None),
        }
    }

    /// The holder of a service account's token, unless the cache has any reason to doubt it.
    fn verify(&self, token: &str) -> Option<User> {
        let user = self
            .authorizers
            .token_verifier()?
            .holder(token, SystemTime::now())?;
        (self.has_bound_objects(&user) != Some(false)).then_some(user)
    }

    /// Whether the user's token is still good in the cache's newest state, if it has one.
    fn has_bound_objects(&self, user: &User) -> Option<bool> {
        if user.bound_to.is_empty() {
            return Some(true);
        }
        let state = self
            .memory
            .state()
            .filter(|it| it.is_whole() || !is_bound_to_pod(user))?;
        Some(user.bound_to.iter().all(|object| object.is_in(&*state)))
    }

    /// Puts the kinds in use that this user's rules need, so that a starting cache looks for them
    /// beside the kind that is read, and not after it. It never ends.
    pub async fn prepare(&self, user: &User) -> Infallible {
        Box::pin(self.rules_for(user)).await;
        std::future::pending().await
    }

    /// Runs `answering` and gives its response, unless `user` may not make this read.
    pub async fn guard(
        &self,
        caller: &Credential,
        user: &User,
        read: &Attributes,
        answering: impl Future<Output = Response<Body>>,
    ) -> Result<Option<Response<Body>>, Refusal> {
        let rules = self.rules_for(user).await;
        let needs_pods =
            rules.node.is_some() && node::needs_pods(read) || rules.rbac && is_bound_to_pod(user);
        if needs_pods && self.memory.last_state().is_some_and(|it| !it.is_whole()) {
            let copying = Box::pin(timeout(COPY_PATIENCE, self.memory.await_whole_state())).await;
            copying
                .map_err(|_| Refusal::RetryLater("the cache is still copying the pods".into()))?;
        }
        let allows_now = || self.allows_now(rules, user, read);
        let is_proven_allowed = || async {
            let proof = timeout(PROOF_PATIENCE, self.memory.prove_fresh()).await;
            let is_allowed = matches!(proof, Ok(Ok(()))) && allows_now() == Some(true);
            self.decided_here.inc_by(is_allowed.into());
            is_allowed
        };
        let review = || Box::pin(self.reviews.may_read(caller, read));
        let is_allowed = match allows_now() {
            // The yes has yet to be proven. The read runs meanwhile, so that both wait for the same
            // probe. Nothing is read for a caller who does not get this far.
            Some(true) => {
                let (is_allowed, response) = tokio::join!(is_proven_allowed(), answering);
                // That shows nothing. To review it would hand a fleet's retries to kube-apiserver
                // whenever the cache lags.
                let is_put_off = response.status() == StatusCode::TOO_MANY_REQUESTS;
                return Ok((is_allowed || is_put_off || review().await?).then_some(response));
            }
            Some(false) => review().await?,
            None => is_proven_allowed().await || review().await?,
        };
        Ok(match is_allowed {
            true => Some(answering.await),
            false => None,
        })
    }

    async fn rules_for<'a>(&self, user: &'a User) -> Rules<'a> {
        // Otherwise the objects that we hold may not be the ones that kube-apiserver goes by.
        let holds = async |group, plural| self.routes.is_in_store(group, plural).await == Ok(true);
        let local = self.authorizers.local_rules();
        let node = node::node_of(user).filter(|_| local.node);
        let holds_pods = async { node.is_some() && holds("", "pods").await };
        let holds_rbac = async {
            let each = || join_all(rbac::PLURALS.map(|plural| holds(rbac::GROUP, plural)));
            local.rbac && !each().await.contains(&false)
        };
        let holds_bound_objects = async {
            let each = || join_all(user.bound_to.iter().map(|it| holds("", it.plural)));
            local.rbac && !each().await.contains(&false)
        };
        let (holds_pods, holds_rbac, holds_bound_objects) =
            tokio::join!(holds_pods, holds_rbac, holds_bound_objects);
        Rules {
            node: node.filter(|_| holds_pods),
            rbac: holds_rbac && holds_bound_objects,
        }
    }

    /// Whether the rules allow the read in the cache's newest state, if it has one.
    fn allows_now(&self, rules: Rules, user: &User, read: &Attributes) -> Option<bool> {
        if let Some(node) = rules.node
            && node::allows(&*self.memory.state()?, node, read)
        {
            return Some(true);
        }
        if !rules.rbac || !self.has_bound_objects(user)? {
            return Some(false);
        }
        // Each state is taken under the lock, so that the index is never ahead of it.
        let bindings = self.bindings.read();
        let state = self.memory.state()?;
        if bindings.is_at(&*state) {
            return Some(bindings.allows(&*state, user, read));
        }
        drop(bindings);
        let mut bindings = self.bindings.write();
        let state = self.memory.state()?;
        bindings.catch_up(&*state);
        Some(bindings.allows(&*state, user, read))
    }
}
