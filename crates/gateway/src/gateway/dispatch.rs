//! Chooses the way of each request: from memory, on to kube-apiserver, or refused.

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use http::header::{VIA, WARNING};
use http::request::Parts;
use http::{Response, StatusCode};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Gateway, Withdrawn};
use crate::apiservers::OUR_MARK;
use crate::attributes::{Attributes, Verb, continue_token, option};
use crate::body::Followed;
use crate::caller::Credential;
use crate::fallback::{
    URGENT_PATIENCE, as_consistent_read, is_streamed_list, is_urgent, wait_for_return,
};
use crate::form;
use crate::forward::Errand;
use crate::kinds::{Route, Way};
use crate::memory::{KindFailing, OwnToken};
use crate::named_revision::require_trusted_revision;
use crate::pages::with_their_token;
use crate::passed_watch::PassedWatch;
use crate::refusal::Refusal;
use crate::turns::{Taker, Turn};
use crate::visit::Visit;

enum Outcome {
    Answered(Response<Body>),
    PassOn(Passing),
}

#[derive(Default)]
struct Passing {
    /// A label for the metrics.
    why: &'static str,
    /// Cancelled when the same request would be answered from memory.
    until: Option<CancellationToken>,
    /// A read has one if memory could have answered it, but not in time.
    turn: Option<Turn>,
}

impl Outcome {
    fn pass_on(why: &'static str) -> Self {
        Self::PassOn(Passing {
            why,
            ..Passing::default()
        })
    }

    fn pass_on_kind(until: Option<CancellationToken>) -> Self {
        Self::PassOn(Passing {
            why: "kind",
            until,
            turn: None,
        })
    }

    fn fall_back(why: &'static str, turn: Turn) -> Self {
        Self::PassOn(Passing {
            why,
            until: None,
            turn: Some(turn),
        })
    }
}

impl Gateway {
    pub(super) async fn try_respond(
        &self,
        visit: &mut Visit<'_>,
        body: Body,
    ) -> Result<Response<Body>, Refusal> {
        let (peer, request, verb) = (visit.peer, visit.request, visit.verb());
        if request
            .headers
            .get_all(VIA)
            .iter()
            .any(|via| via == OUR_MARK)
        {
            return Err(Refusal::Loop);
        }
        if verb == Verb::Watch {
            // It would hear nothing of the changes that are made through other kube-apiservers.
            self.servers.ensure_some_left().await?;
        }
        let caller = self.authorities.credential(peer, &request.headers).await?;
        if let Credential::Certified(user) = &caller {
            visit.user = Some(user.clone());
        }
        let outcome = match visit.read {
            Some(read) if let Some(why) = form::obstacle(request, read) => Outcome::pass_on(why),
            Some(read) if self.is_store_down.load(Relaxed) => {
                self.without_store(visit, &caller, read).await?
            }
            Some(read) => match self.try_in_time(visit, &caller, read).await? {
                // etcd was lost while the read waited.
                Outcome::Answered(refusal)
                    if refusal.status() == StatusCode::TOO_MANY_REQUESTS
                        && self.is_store_down.load(Relaxed) =>
                {
                    self.without_store(visit, &caller, read).await?
                }
                outcome => outcome,
            },
            None => Outcome::pass_on("not a plain read"),
        };
        match outcome {
            Outcome::Answered(response) => {
                self.metrics
                    .count_request(request, &response, Way::Memory.as_str(), verb.as_str());
                Ok(self.complete(visit, response))
            }
            Outcome::PassOn(passing) => Box::pin(self.pass_on(visit, &caller, passing, body)).await,
        }
    }

    async fn pass_on(
        &self,
        visit: &Visit<'_>,
        caller: &Credential,
        Passing {
            why,
            until,
            mut turn,
        }: Passing,
        body: Body,
    ) -> Result<Response<Body>, Refusal> {
        let (peer, request, verb) = (visit.peer, visit.request, visit.verb());
        if !matches!(why, "not authenticated" | "not allowed") {
            require_trusted_revision(&*self.memory, request, turn.is_some()).await?;
        }
        // A check lets a token share connections. That is worth it for a fleet's watches, and
        // whenever the request would otherwise wait behind strangers.
        let watch = PassedWatch::of(request);
        let is_known = (watch.is_some() || self.servers.is_crowded())
            && matches!(caller, Credential::Bearer(_))
            && (visit.user.is_some() || self.rights.reviews.is_accepted(caller).await);
        // Whoever may not read is to hear that, and not that the token has expired.
        let mut rewritten = match why {
            "not authenticated" | "not allowed" => self.continued(visit).unwrap_or_default(),
            _ => self.continued(visit)?,
        };
        let stands_in_for_memory = turn.is_some() || matches!(why, "not allowed" | "not supported");
        if rewritten.is_none() && stands_in_for_memory {
            rewritten = as_consistent_read(&*self.memory, request, verb).await?;
        }
        // A read that memory is too slow for must not wait for the store after all.
        if turn.is_none() {
            self.resume_points.prepare_list(request).await;
        }
        let errand = Errand {
            peer,
            caller,
            judged_by: &visit.authorities,
            request: rewritten.as_ref().unwrap_or(request),
            is_known,
            watch,
            resume: self.resume_points.resume_of(request),
        };
        let taker = Taker::of(caller);
        let forwarding = errand.forward(&self.servers, body);
        let forwarded = self.cancellations.pace(taker, forwarding).await;
        if let Err(Refusal::Unreachable(_)) = forwarded {
            self.redirects.send_elsewhere(peer, request);
        }
        let (mut response, stream) = forwarded?;
        self.metrics
            .count_request(request, &response, Way::PassedOn.as_str(), why);
        if let Some(watch) = watch {
            let connection = peer.connection.clone();
            let can_return = visit
                .read
                .filter(|_| turn.is_some())
                .map(|read| self.can_return(read.clone()));
            let is_memory_better = async move {
                match (until, can_return) {
                    (Some(until), _) => until.child_token().cancelled_owned().await,
                    (_, Some(can_return)) => wait_for_return(can_return).await,
                    _ => pending().await,
                }
            };
            let guard = errand.guard(&self.servers);
            response = watch.relay(response, turn.take(), guard, async move {
                tokio::select! {
                    () = is_memory_better => {}
                    () = connection.reaches(watch.leaves_at) => {}
                }
            });
        }
        Ok(response.map(|body| {
            Body::new(Followed {
                body,
                bytes: (verb != Verb::Get).then(|| self.metrics.read_bytes(Way::PassedOn.as_str())),
                _held: (stream, turn),
            })
        }))
    }

    /// A test of whether every cause for leaving this read to kube-apiserver has gone.
    fn can_return(&self, read: Attributes) -> impl Fn() -> bool + use<> {
        let (memory, rights, routes) = (
            self.memory.clone(),
            self.rights.clone(),
            self.routes.clone(),
        );
        move || {
            !rights.reviews.are_failing()
                && memory.state().is_some()
                && matches!(routes.find_now(&read), None | Some(Route::Memory { .. }))
        }
    }

    /// Tries memory, and leaves the read to kube-apiserver if it gets no review, or if it is urgent
    /// and memory is late. It stays with memory for as long as it has no turn for that.
    async fn try_in_time(
        &self,
        visit: &mut Visit<'_>,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let is_urgent = is_urgent(read);
        let was_starting = self.servers.is_none_ready();
        let take_turn = || Box::pin(self.fallback.turn(Taker::of(caller), read));
        let overdue = async {
            sleep(URGENT_PATIENCE).await;
            take_turn().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.try_memory(visit, caller, read) => outcome,
            Some(turn) = overdue, if is_urgent => return Ok(Outcome::fall_back("late", turn)),
        };
        let is_resume = read.verb == Verb::Watch && !read.lists_objects;
        let is_starting = || was_starting || self.servers.is_none_ready();
        let why = match &outcome {
            // A kube-apiserver that is starting fails reviews for a moment. It also remembers no
            // past, so it would have the client list again, which a 429 does not.
            Err(Refusal::NoReview(_)) if is_resume && is_starting() => return outcome,
            Err(Refusal::NoReview(_)) => "no review",
            Err(Refusal::RetryLater(_) | Refusal::KindChanged) if is_urgent => "late",
            // One bad object can end a kind's history again and again, and spares other namespaces.
            Err(Refusal::KindChanged) if !read.namespace.is_empty() => "late",
            _ => return outcome,
        };
        match take_turn().await {
            Some(turn) => Ok(Outcome::fall_back(why, turn)),
            None => outcome,
        }
    }

    /// While etcd is down, kube-apiserver knows best what it can still serve. Lists that need etcd are
    /// kept from it, since they would all be waiting there when etcd comes back. So are streamed lists,
    /// which must be fresh: etcd may be down only for this node.
    async fn without_store(
        &self,
        visit: &Visit<'_>,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let given = |name| option(visit.request, name).is_some_and(|value| !value.is_empty());
        let needs_etcd = read.verb != Verb::Get
            && (!given("resourceVersion")
                || given("continue")
                || is_streamed_list(visit.request, read.verb));
        match needs_etcd {
            true => Err(Refusal::RetryLater("etcd does not answer".into())),
            false => self.wait_for_turn("etcd is down", caller, read).await,
        }
    }

    /// For a read whose kind the cache keeps failing to find.
    async fn without_route(
        &self,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        match read.is_wide() && self.memory.state().is_none() {
            true => Err(Refusal::RetryLater(
                "the cache is filling, or has lost touch with the store".into(),
            )),
            false => self.wait_for_turn("late", caller, read).await,
        }
    }

    async fn wait_for_turn(
        &self,
        why: &'static str,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let turn = Box::pin(self.fallback.turn(Taker::of(caller), read)).await;
        let busy = || Refusal::RetryLater(format!("too many reads are being passed on: {why}"));
        Ok(Outcome::fall_back(why, turn.ok_or_else(busy)?))
    }

    async fn try_memory(
        &self,
        visit: &mut Visit<'_>,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let (peer, request) = (visit.peer, visit.request);
        // A kind that is known to go to kube-apiserver needs no review.
        if let Some(Route::PassOn { until }) = self.routes.find_now(read) {
            return Ok(Outcome::pass_on_kind(until));
        }
        visit.user = self.rights.authenticate(caller).await?;
        let Some(user) = &visit.user else {
            return Ok(Outcome::pass_on("not authenticated"));
        };
        let route = tokio::select! {
            biased;
            route = self.routes.find(read) => route?,
            never = self.rights.prepare(user) => match never {},
        };
        let (until, warnings) = match route {
            Route::Memory { until, warnings } => (until, warnings),
            Route::PassOn { until } => return Ok(Outcome::pass_on_kind(until)),
            Route::Unlisted => return self.wait_for_turn("not listed yet", caller, read).await,
            Route::Undecided => return self.without_route(caller, read).await,
        };
        let watch = (read.verb == Verb::Watch).then(|| {
            let mut watch = request.clone();
            if let Some(timeout) = self.watch_timeouts.of(request) {
                watch.extensions.insert(timeout);
            }
            // A child, so that the watchers of a kind do not contend for one lock at each event.
            watch.extensions.insert(Withdrawn(until.child_token()));
            watch
        });
        let asked = watch.as_ref().unwrap_or(request);
        let kind = read.kind();
        let answering = self.memory.read(peer, &user.name, &kind, asked);
        let Some(mut response) = self.rights.guard(caller, user, read, answering).await? else {
            return Ok(Outcome::pass_on("not allowed"));
        };
        let named = &self.servers.named_authorities;
        if matches!(caller, Credential::Certified(_)) && named.have_shrunk_since(&visit.authorities)
        {
            return Err(Refusal::AuthoritiesChanged);
        }
        visit.is_allowed = true;
        // While the read waited, the kind may have been withdrawn, or the cache may have caught up
        // with a new definition of it.
        match self.routes.find_now(read) {
            Some(Route::Memory { .. }) if !until.is_cancelled() => {}
            Some(Route::PassOn { until }) => return Ok(Outcome::pass_on_kind(until)),
            _ => return Err(Refusal::KindChanged),
        }
        if (self.own_token(request)).is_some_and(|it| it.revision < self.routes.defined_at(read)) {
            return Err(Refusal::ContinueExpired);
        }
        if response.extensions().get::<KindFailing>().is_some() {
            return Err(Refusal::KindChanged);
        }
        if response.status() == StatusCode::TOO_MANY_REQUESTS && is_urgent(read) {
            return Err(Refusal::RetryLater("the cache is busy or behind".into()));
        }
        if !is_final(response.status()) {
            return Ok(Outcome::pass_on("not supported"));
        }
        for warning in warnings {
            response.headers_mut().append(WARNING, warning);
        }
        let audited = self.audit.begin(visit, &mut response);
        Ok(Outcome::Answered(response.map(|body| {
            Body::new(Followed {
                body,
                bytes: (read.verb != Verb::Get)
                    .then(|| self.metrics.read_bytes(Way::Memory.as_str())),
                _held: audited,
            })
        })))
    }

    fn own_token(&self, request: &Parts) -> Option<OwnToken> {
        continue_token(request).and_then(|token| self.memory.own_token(&token))
    }

    /// The request to pass on in place of one that has a cache's continue token. If there is none,
    /// the token has expired, since only that makes clients start over.
    fn continued(&self, visit: &Visit<'_>) -> Result<Option<Parts>, Refusal> {
        let (Some(read), Some(token)) = (visit.read, self.own_token(visit.request)) else {
            return Ok(None);
        };
        let prefix = self.routes.prefix_for_page(read, token.revision);
        let request =
            prefix.and_then(|prefix| with_their_token(visit.request, read, &prefix, &token));
        request.map(Some).ok_or(Refusal::ContinueExpired)
    }
}

/// Any other status means that the cache does not understand an option, a format or a stored
/// value, which kube-apiserver may.
fn is_final(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200 | 404 | 410 | 429 | 504)
}
