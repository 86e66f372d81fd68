//! Decides whether a read is allowed: from the cache's own state if it can, or else by a review.
//!
//! A no from either is never final. The request then goes to kube-apiserver, which decides itself.

mod node;
mod rbac;
mod reviews;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;

use self::rbac::Bindings;
use self::reviews::Reviews;
use crate::apiservers::ApiServers;
use crate::attributes::Attributes;
use crate::caller::{Credential, User};
use crate::kinds::Routes;
use crate::memory::{SharedMemory, current_state, resource_name};
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::{Authorizer, State};

const LAG_PATIENCE: Duration = Duration::from_secs(3);

pub struct Rights {
    pub reviews: Reviews,
    /// Those whose yes the operator has declared to be kube-apiserver's yes.
    authorizers: Vec<Authorizer>,
    bindings: RwLock<Bindings>,
    memory: SharedMemory,
    routes: Arc<Routes>,
    decided_here: Counter,
}

impl Rights {
    pub fn new(
        authorizers: Vec<Authorizer>,
        servers: &Arc<ApiServers>,
        memory: SharedMemory,
        routes: Arc<Routes>,
        metrics: &Metrics,
    ) -> Self {
        Self {
            reviews: Reviews::new(servers, metrics),
            authorizers,
            bindings: RwLock::default(),
            memory,
            routes,
            decided_here: metrics.local_decisions.clone(),
        }
    }

    /// Who is calling, unless only kube-apiserver can tell.
    pub async fn authenticate(&self, caller: &Credential) -> Result<Option<Arc<User>>, Refusal> {
        match caller {
            Credential::Certified(user) => Ok(Some(user.clone())),
            Credential::Bearer(token) => Box::pin(self.reviews.holder(token)).await,
            Credential::Anonymous => Ok(None),
        }
    }

    pub async fn may_read(&self, user: &User, read: &Attributes) -> Result<bool, Refusal> {
        if self.node_allows(user, read).await? || self.rbac_allows(user, read).await? {
            self.decided_here.inc();
            return Ok(true);
        }
        Box::pin(self.reviews.may_read(user, read)).await
    }

    async fn node_allows(&self, user: &User, read: &Attributes) -> Result<bool, Refusal> {
        let is_stated = self.authorizers.contains(&Authorizer::Node);
        let Some(node) = node::node_of(user).filter(|_| is_stated) else {
            return Ok(false);
        };
        // Otherwise the pods that we hold may not be the ones that kube-apiserver goes by.
        if !self.routes.is_from_memory("pods").await? {
            return Ok(false);
        }
        Ok(node::allows(&*self.state().await?, node, read))
    }

    /// A cache that lags waits to catch up. Falling back on reviews would hand a fleet's reads to
    /// kube-apiserver just when the control plane is overloaded.
    async fn state(&self) -> Result<Box<dyn State>, Refusal> {
        let waiting = tokio::time::timeout(LAG_PATIENCE, current_state(&*self.memory));
        let refusal = |_| {
            Refusal::RetryLater(
                "the cache is too far behind the store to know the caller's rights".into(),
            )
        };
        waiting.await.map_err(refusal)
    }

    async fn rbac_allows(&self, user: &User, read: &Attributes) -> Result<bool, Refusal> {
        if !self.authorizers.contains(&Authorizer::Rbac) {
            return Ok(false);
        }
        for plural in rbac::PLURALS {
            if !self
                .routes
                .is_from_memory(&resource_name(rbac::GROUP, plural))
                .await?
            {
                return Ok(false);
            }
        }
        drop(self.state().await?);
        // Each state is taken under the lock, so that the index is never ahead of it.
        let bindings = self.bindings.read();
        if let Some(state) = self.memory.state().filter(|state| bindings.is_at(&**state)) {
            return Ok(bindings.allows(&*state, user, read));
        }
        drop(bindings);
        let mut bindings = self.bindings.write();
        Ok(self.memory.state().is_some_and(|state| {
            bindings.catch_up(&*state);
            bindings.allows(&*state, user, read)
        }))
    }
}
