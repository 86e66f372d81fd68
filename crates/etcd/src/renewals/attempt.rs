//! One attempt at a renewal: at this member, or by one path to another server.

use prost::Message;
use tidemark_kv::Position;
use tidemark_proto::etcdserverpb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use tokio::time::Instant;
use tonic::{Code, Status};

use super::{KEEP_ALIVE, Outcome};
use crate::backend::{Backend, Store};
use crate::call::Call;
use crate::delivery::{Answer, Delivery, all_messages, decode, no_server, only_message};
use crate::route::Route;
use crate::upstream::{Expected, Lane, Target, Upstream};

pub async fn renew_locally<B: Backend>(
    call: &Call<B>,
    store: &dyn Store,
    request: LeaseKeepAliveRequest,
) -> Result<Outcome, Status> {
    let renewing = async {
        call.authorize_renewal(store, request.id).await?;
        store.lease_keep_alive(request).await
    };
    let answer = renewing.await.map(|mut answer| {
        call.front.complete_header(&mut answer.header);
        answer
    });
    outcome_of(request, answer)
}

fn outcome_of(
    request: LeaseKeepAliveRequest,
    answer: Result<LeaseKeepAliveResponse, Status>,
) -> Result<Outcome, Status> {
    match answer {
        Err(refusal) if refusal.code() == Code::PermissionDenied => Ok(Outcome::Denied(request.id)),
        answer => answer.map(Outcome::Answered),
    }
}

/// One path to another server.
pub struct Attempt<'a, B> {
    pub call: &'a Call<B>,
    pub path: usize,
    upstream: &'a dyn Upstream,
    lane: Lane<'static>,
    route: Route,
}

impl<'a, B: Backend> Attempt<'a, B> {
    /// `None` if that path leads nowhere now.
    pub fn by(call: &'a Call<B>, upstream: &'a dyn Upstream, path: usize) -> Option<Self> {
        let mut lanes = [Lane::Renewals(path), Lane::Unproven(path)].into_iter();
        let lane = lanes.find(|lane| upstream.target(*lane).is_some())?;
        let mut route = call.onward_route();
        // The address that a member has for its peer may lead to another history.
        if !call.front.is_cache() {
            let view = call.front.view();
            let (identity, revision) = (view.identity, view.revision());
            let timeline = call.front.backend.timelines(identity)?.id_at(revision);
            route.position = Some(Position {
                identity,
                timeline,
                revision,
            });
        }
        Some(Self {
            call,
            path,
            upstream,
            lane,
            route,
        })
    }

    /// Whether that server is another cache in front of etcd, which judges the renewal itself.
    pub fn leads_to_cache(&self) -> bool {
        let target = self.upstream.target(self.lane);
        target.is_some_and(|it| matches!(it.guard.expected(), Expected::Run(_)))
    }

    pub(super) async fn renew(&self, request: LeaseKeepAliveRequest) -> Result<Outcome, Status> {
        self.call.method.passed_on.inc();
        // A refusal of the stream itself concerns this server's rights, and not the lease.
        let (answer, _target) = self.send(self.route, KEEP_ALIVE, &[request]).await?;
        match self.read(answer).await {
            // Only a server whose history is known to be the cache's may say that a lease has ended.
            Ok(LeaseKeepAliveResponse { ttl: ..=0, .. })
                if matches!(self.lane, Lane::Unproven(_)) =>
            {
                Err(no_server().into())
            }
            answer => outcome_of(request, answer),
        }
    }

    /// Sends `requests` in one call. Some may get no answer.
    pub async fn renew_many(
        &self,
        requests: &[LeaseKeepAliveRequest],
    ) -> Result<Vec<LeaseKeepAliveResponse>, Status> {
        self.call.method.passed_on.inc();
        let (answer, _target) = self.send(self.route, KEEP_ALIVE, requests).await?;
        all_messages(answer).await
    }

    /// Makes a unary call, once. The caller never sees its answer, which may therefore name secrets.
    pub async fn ask<A: Message + Default>(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<A, Status> {
        let route = Route {
            spares_secrets: false,
            ..self.route
        };
        let (answer, _target) = self.send(route, method, &[request]).await?;
        self.read(answer).await
    }

    async fn send(
        &self,
        route: Route,
        method: &'static str,
        requests: &[impl Message],
    ) -> Result<(Answer, Target), Status> {
        let mut delivery = Delivery::of_stream(self.upstream, self.lane, method, requests)?;
        let sending = delivery.attempt(route, Instant::now(), |_| std::future::pending());
        Ok(sending.await?)
    }

    async fn read<A: Message + Default>(&self, answer: Answer) -> Result<A, Status> {
        decode(only_message(answer, self.upstream.store_kind()).await?)
    }
}
