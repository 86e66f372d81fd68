//! Takes each request its way: from memory, on to kube-apiserver, or refused. [`route`] decides.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use futures::future::BoxFuture;
use http::header::{VIA, WARNING};
use http::request::Parts;
use http::{Method, Response, StatusCode};
use tidemark_net::{Account, Connection, Peer, Permit, State, Usage};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::named_revision::names_revision;
use super::old_forms::{await_new_floor, fence};
use super::{Gateway, Withdrawn};
use crate::apiservers::OUR_MARK;
use crate::attributes::{Attributes, Verb, continue_token, option};
use crate::body::observed;
use crate::caller::Credential;
use crate::fallback::{
    URGENT_PATIENCE, as_consistent_read, has_reached, is_persons_list, is_streamed_list, is_urgent,
    takes_cached_state, unless_left_waiting, wait_for_return,
};
use crate::form;
use crate::forward::{Errand, Forwarded};
use crate::kinds::{Route, Way, current_revision};
use crate::memory::{HistoryEnded, KindFailing, OwnToken};
use crate::pages::with_their_token;
use crate::passed_watch::Fence;
use crate::reflection::NotProven;
use crate::refusal::Refusal;
use crate::resume_points::kind_of;
use crate::returned::WHY_REFUSED;
use crate::route::{Finding, Next, Why, route};
use crate::visit::Visit;
use crate::watch_timeout::Authorization;

/// A change of defaults can end a few in a row. One bad object can end every one.
const MAX_HISTORIES_PER_READ: usize = 4;
/// A sick cache still gives the answers that it has at hand.
const SHORTEST_HOLD: Duration = Duration::from_secs(1);

enum Outcome {
    Answered(Response<Body>),
    PassOn(Passing),
}

struct Passing {
    why: Why,
    /// Cancelled when the same request would be answered from memory.
    until: Option<CancellationToken>,
    /// A read has one if memory could have answered it, but not in time.
    turn: Option<Permit>,
}

impl Outcome {
    fn pass_on(why: Why) -> Self {
        Self::PassOn(Passing {
            why,
            until: None,
            turn: None,
        })
    }

    fn pass_on_kind(until: Option<CancellationToken>) -> Self {
        Self::PassOn(Passing {
            why: Why::Kind,
            until,
            turn: None,
        })
    }

    fn fall_back(why: Why, turn: Permit) -> Self {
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
            peer.connection.count_as_client();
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
                // It takes kube-apiserver longer to report that, and it can answer this without etcd.
                Outcome::Answered(refusal)
                    if refusal.status() == StatusCode::TOO_MANY_REQUESTS
                        && takes_cached_state(request, read.verb)
                        && self.memory.has_lost_touch() =>
                {
                    self.without_store(visit, &caller, read).await?
                }
                outcome => outcome,
            },
            None => Outcome::pass_on(Why::NotAPlainRead),
        };
        match outcome {
            Outcome::Answered(response) => {
                self.metrics
                    .count_request(request, &response, Way::Memory.as_str(), verb.as_str());
                Ok(self.complete(visit, response))
            }
            Outcome::PassOn(passing) => {
                Box::pin(async {
                    self.limit_forwarded(visit, &caller).await?;
                    self.pass_on(visit, &caller, passing, body).await
                })
                .await
            }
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
        // A check lets a token share connections. That is worth it for a fleet's watches, and
        // whenever the request would otherwise wait behind strangers.
        let watch = visit.watch;
        let is_known = (watch.is_some() || self.servers.is_crowded())
            && matches!(caller, Credential::Bearer(_))
            && (visit.user.is_some() || self.rights.reviews.is_accepted(caller).await);
        let unchanged = Errand {
            peer,
            caller,
            judged_by: &visit.authorities,
            request,
            is_known,
            watch,
            resume: None,
            fence: None,
            // One that impersonates is no plain read.
            feeds_informer: request.method == Method::GET
                && !self.servers.is_api_only()
                && kind_of(request).is_some_and(|it| self.routes.may_have_floor(&it)),
        };
        // A later page may be refused because its kind's CRD cannot be read, which shows that there is one.
        let is_revealing = |refusal: &Refusal| {
            refusal.expiry().is_some()
                || self.servers.is_api_only() && self.own_token(request).is_some()
        };
        let (mut rewritten, fence) = match self
            .check_revision(visit, caller, why, turn.is_none())
            .await
        {
            Err(refusal) if !visit.is_allowed && is_revealing(&refusal) => {
                let denial = Box::pin(self.denial_of(visit, &unchanged)).await?;
                return denial.ok_or(refusal);
            }
            checked => checked?,
        };
        if rewritten.is_none() && why.stands_in_for_memory() {
            rewritten =
                as_consistent_read(|it| self.has_reached(visit.read, it), request, verb).await?;
        }
        // A read that memory is too slow for must not wait for the store after all.
        if turn.is_none() {
            if unchanged.feeds_informer {
                Box::pin(self.servers.await_names()).await;
            }
            self.resume_points.prepare_list(visit).await;
            if rewritten.is_none() && watch.is_none() && !names_revision(visit) {
                rewritten = Box::pin(self.resume_points.avoid_refused_revision(request)).await;
            }
        }
        let errand = Errand {
            request: rewritten.as_ref().unwrap_or(request),
            resume: self.resume_points.resume_of(visit),
            fence,
            ..unchanged
        };
        let may_return = visit.read.filter(|_| watch.is_some() && turn.is_some());
        let can_return = || may_return.map(|read| self.can_return(caller, read));
        let sending = unless_left_waiting(self.send(&errand, body), can_return());
        let (mut response, stream, source) = sending.await?;
        if let Some(source) = source {
            Box::pin(self.forwarded_builds.admit(source)).await?;
        }
        // It was spared these checks, as a caller who would be turned away.
        if why.is_denial() && response.status().is_success() {
            self.require_trusted_revision(visit).await?;
            if !self.servers.is_api_only() {
                Box::pin(self.leave_old_form(visit)).await?;
            }
        }
        self.metrics
            .count_request(request, &response, Way::PassedOn.as_str(), why.label());
        if let Some(watch) = watch {
            let connection = peer.connection.clone();
            let can_return = can_return();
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
        let counter = (verb != Verb::Get).then(|| self.metrics.read_bytes(Way::PassedOn.as_str()));
        let (meter, held) = (self.count_passed_on(visit, &mut response), (stream, turn));
        let count = move |bytes| {
            _ = (&held, counter.as_ref().map(|it| it.inc_by(bytes as u64)));
            meter.charge(Usage {
                bytes,
                ..Usage::default()
            });
        };
        Ok(response.map(|body| observed(body, count)))
    }

    /// Fails if the request may not go on from its revision. Otherwise it returns the request to forward
    /// in its place, if any, and the fence of a watch.
    async fn check_revision(
        &self,
        visit: &Visit<'_>,
        caller: &Credential,
        why: Why,
        may_wait: bool,
    ) -> Result<(Option<Parts>, Option<Fence>), Refusal> {
        if !why.is_denial() {
            self.require_trusted_revision(visit).await?;
        }
        let has_floors = !self.servers.is_api_only();
        if has_floors && may_wait {
            Box::pin(await_new_floor(&self.routes, visit)).await;
        }
        let fence = has_floors.then(|| fence(&self.memory, &self.routes, visit));
        let continued = self.continued(visit, caller, !may_wait).await;
        let mut rewritten = match why.is_denial() {
            true => continued.unwrap_or_default(),
            false => continued?,
        };
        if rewritten.is_none() && !why.is_denial() && has_floors {
            rewritten = Box::pin(self.leave_old_form(visit)).await?;
        }
        Ok((rewritten, fence.flatten()))
    }

    /// kube-apiserver's answer to a read, unless that shows the caller to have been authorized.
    async fn denial_of(
        &self,
        visit: &Visit<'_>,
        errand: &Errand<'_>,
    ) -> Result<Option<Response<Body>>, Refusal> {
        let (mut response, stream, _) = self.send(errand, Body::empty()).await?;
        match response.status().as_u16() {
            401 | 403 | 429 => {}
            // An authorizer has failed. A list also gets this for a revision that etcd has lost.
            500 if visit.watch.is_some() => {}
            _ => return Ok(None),
        }
        let (way, why) = (Way::PassedOn.as_str(), Why::NotAllowed.label());
        (self.metrics).count_request(visit.request, &response, way, why);
        self.count_passed_on(visit, &mut response);
        Ok(Some(
            response.map(|body| observed(body, move |_| _ = &stream)),
        ))
    }

    async fn send(&self, errand: &Errand<'_>, body: Body) -> Result<Forwarded, Refusal> {
        let (flow, forwarding) = (errand.caller.flow(), errand.forward(&self.servers, body));
        let forwarded = self.cancellations.pace(flow, forwarding).await;
        if let Err(Refusal::Unreachable(_)) = forwarded {
            self.redirects.send_elsewhere(errand.peer, errand.request);
        }
        forwarded
    }

    /// Whether the store of a read's kind has come as far as `revision`.
    async fn has_reached(&self, read: Option<&Attributes>, revision: i64) -> Result<bool, Refusal> {
        let kind = read.and_then(|read| self.routes.kind_of(read));
        let Some(kind) = kind.filter(|_| self.servers.is_api_only()) else {
            return has_reached(&*self.memory, revision).await;
        };
        match Box::pin(current_revision(&self.servers, &kind)).await {
            Ok(current) => Ok(revision <= current),
            Err(why) => Err(Refusal::RetryLater(format!(
                "the current revision is not known: {why}"
            ))),
        }
    }

    /// A test of whether every cause for leaving this read to kube-apiserver has gone.
    fn can_return(
        &self,
        caller: &Credential,
        read: &Attributes,
    ) -> impl Fn() -> BoxFuture<'static, bool> + use<> {
        let judges = (
            self.memory.clone(),
            self.rights.clone(),
            self.routes.clone(),
        );
        let case = Arc::new((judges, caller.clone(), read.clone()));
        let is_api_only = self.servers.is_api_only();
        move || {
            let case = case.clone();
            Box::pin(async move {
                let ((memory, rights, routes), caller, read) = &*case;
                !rights.reviews.are_failing(caller, read).await
                    && (is_api_only || memory.state().is_some())
                    && matches!(routes.find_now(read), None | Some(Route::Memory { .. }))
            })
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
        let is_impatient = is_urgent(read)
            || read.verb == Verb::List
                && !takes_cached_state(visit.request, read.verb)
                && self.servers.is_slow_to_prove();
        let may_fall_back = is_impatient || is_persons_list(caller, read);
        let was_starting = self.servers.may_be_starting();
        let take_turn = || Box::pin(self.fallback.turn(caller.flow(), read));
        let overdue = async {
            sleep(URGENT_PATIENCE).await;
            while !is_impatient && !self.routes.is_large(read) {
                sleep(URGENT_PATIENCE / 4).await;
            }
            take_turn().await
        };
        let connection = &visit.peer.connection;
        let outcome = tokio::select! {
            biased;
            outcome = self.try_histories(visit, caller, read) => outcome,
            Some(turn) = overdue, if may_fall_back => return Ok(Outcome::fall_back(Why::Late, turn)),
            () = self.send_away(connection), if !self.servers.is_api_only() => Err(Refusal::TryElsewhere),
        };
        let Err(refusal) = &outcome else {
            return outcome;
        };
        let finding = Finding::Failure {
            refusal,
            is_apiserver_starting: was_starting || self.servers.may_be_starting(),
        };
        let Next::FallBack(why) = route(read, finding) else {
            return outcome;
        };
        match take_turn().await {
            Some(turn) => Ok(Outcome::fall_back(why, turn)),
            None => outcome,
        }
    }

    /// Returns once a held read should go to another cache, having closed its connection to new requests.
    async fn send_away(&self, connection: &Connection) {
        sleep(SHORTEST_HOLD).await;
        while connection.state() < State::Retired && !self.memory.is_sick() {
            sleep(SHORTEST_HOLD / 4).await;
        }
        connection.retire();
    }

    /// A streamed list needs etcd too, since it must be fresh, and etcd may be down only for this node.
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
        self.divert(
            caller,
            read,
            route(read, Finding::EtcdIsDown { needs_etcd }),
        )
        .await
    }

    /// Takes a read away from memory, as `next` says.
    async fn divert(
        &self,
        caller: &Credential,
        read: &Attributes,
        next: Next,
    ) -> Result<Outcome, Refusal> {
        match next {
            Next::Client => unreachable!("there is no answer for the client"),
            Next::PassOn(why) => Ok(Outcome::pass_on(why)),
            Next::RetryLater(why) => Err(Refusal::RetryLater(why.into())),
            Next::FallBack(why) => {
                let turn = Box::pin(self.fallback.turn(caller.flow(), read)).await;
                let busy = || format!("too many reads are being passed on: {}", why.label());
                let turn = turn.ok_or_else(|| Refusal::RetryLater(busy()))?;
                Ok(Outcome::fall_back(why, turn))
            }
        }
    }

    /// A read that meets the end of its kind's history starts over, as if it had come a moment later.
    async fn try_histories(
        &self,
        visit: &mut Visit<'_>,
        caller: &Credential,
        read: &Attributes,
    ) -> Result<Outcome, Refusal> {
        let mut tried = 1;
        loop {
            match self.try_memory(visit, caller, read).await {
                Err(Refusal::KindChanged) if tried < MAX_HISTORIES_PER_READ => tried += 1,
                outcome => return outcome,
            }
        }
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
        if self.servers.is_api_only() && !read.name.is_empty() {
            return Ok(Outcome::pass_on(Why::OneObject));
        }
        visit.user = self.rights.authenticate(caller).await?;
        let Some(user) = &visit.user else {
            return Ok(Outcome::pass_on(Why::NotAuthenticated));
        };
        visit.peer.connection.count_as_client();
        let of_kind = tokio::select! {
            biased;
            found = self.routes.find(read) => found?,
            never = self.rights.prepare(user) => match never {},
        };
        let divert = |finding| self.divert(caller, read, route(read, finding));
        let (until, warnings) = match of_kind {
            Route::Memory { until, warnings } => (until, warnings),
            Route::PassOn { until } => return Ok(Outcome::pass_on_kind(until)),
            Route::Unlisted => return divert(Finding::KindIsUnlisted).await,
            Route::Undecided => {
                let has_current_copy = self.servers.is_api_only()
                    || self.memory.state().is_some_and(|it| it.is_whole());
                return divert(Finding::KindIsUndecided { has_current_copy }).await;
            }
        };
        if self.only_apiserver_resumes(visit, read).await {
            return Ok(Outcome::pass_on(Why::NotSupported));
        }
        if read.has_shard_selector {
            match Box::pin(self.sharding.is_on(&self.servers, &self.routes, read)).await {
                Some(true) => {}
                Some(false) => return Ok(Outcome::pass_on(Why::NotAPlainRead)),
                None => return self.divert(caller, read, Next::FallBack(Why::Late)).await,
            }
        }
        let meter = self.new_meter(visit, Some(user));
        visit.meter = Some(meter.clone());
        let (admitted, seat) = self.flow_control.admit(user, read, meter.clone());
        let mut asked = request.clone();
        asked.extensions.insert(admitted);
        match &seat {
            // The proof can take a second or two, in which the read costs nothing.
            Some(seat) if self.servers.is_api_only() && read.lists_objects => {
                asked.extensions.insert(seat.clone());
            }
            Some(seat) => seat.take().await?,
            None => {}
        }
        if read.verb == Verb::Watch {
            let authorization = || self.authorization(peer, request, read);
            if let Some(timeout) = self.watch_timeouts.of(request, authorization) {
                asked.extensions.insert(timeout);
            }
            // A child, so that the watchers of a kind do not contend for one lock at each event.
            asked.extensions.insert(Withdrawn(until.child_token()));
        }
        let kind = read.kind();
        let may_name_other_etcd = || self.may_name_other_etcd(visit, &kind.0);
        let is_refused = may_name_other_etcd();
        let answering = async {
            match is_refused {
                true => Response::default(),
                false => self.memory.read(peer, user.identity(), &kind, &asked).await,
            }
        };
        let Some(mut response) = self.rights.guard(caller, user, read, answering).await? else {
            return Ok(Outcome::pass_on(Why::NotAllowed));
        };
        let named = &self.servers.named_authorities;
        if matches!(caller, Credential::Certified(_)) && named.have_shrunk_since(&visit.authorities)
        {
            return Err(Refusal::AuthoritiesChanged);
        }
        // The read has brought the cache's state up to date.
        let is_refused = is_refused || may_name_other_etcd();
        visit.is_allowed = true;
        if is_refused {
            return Err(Refusal::Expired(WHY_REFUSED));
        }
        seat.map_or(Ok(()), |it| it.check())?;
        // Its readers hear of that before the routes do.
        if response.extensions().get::<HistoryEnded>().is_some() {
            until.cancelled().await;
        }
        let began_at = self.own_token(request).map(|token| token.revision);
        // While the read waited, the kind may have been withdrawn, or the cache may have caught up
        // with a new definition of it.
        match self.routes.find_now(read) {
            Some(Route::Memory { .. }) if !until.is_cancelled() => {}
            Some(Route::PassOn { until }) => return Ok(Outcome::pass_on_kind(until)),
            // Asking again would not help a later page, whose list has to start over.
            _ if began_at.is_some_and(|it| !self.routes.is_unchanged_since(read, it)) => {
                return Err(Refusal::ContinueExpired);
            }
            _ => return Err(Refusal::KindChanged),
        }
        if began_at.is_some_and(|it| it < self.routes.defined_at(read)) {
            return Err(Refusal::ContinueExpired);
        }
        let marks = response.extensions();
        if marks.get::<KindFailing>().is_some() || marks.get::<NotProven>().is_some() {
            return self.divert(caller, read, Next::FallBack(Why::Late)).await;
        }
        match route(read, Finding::Answer(response.status())) {
            Next::Client => {}
            next => return self.divert(caller, read, next).await,
        }
        for warning in warnings {
            response.headers_mut().append(WARNING, warning);
        }
        meter.confirm(response.status());
        if read.verb != Verb::Get {
            let counter = self.metrics.read_bytes(Way::Memory.as_str());
            response = response.map(|body| observed(body, move |it| _ = counter.inc_by(it as u64)));
        }
        Ok(Outcome::Answered(self.audit.follow(visit, response)))
    }

    fn authorization(&self, peer: &Peer, request: &Parts, read: &Attributes) -> Authorization {
        let judges = (self.authorities.clone(), self.rights.clone());
        let case = Arc::new((judges, peer.clone(), request.headers.clone(), read.clone()));
        Arc::new(move || {
            let case = case.clone();
            let judging = async move {
                let ((authorities, rights), peer, headers, read) = &*case;
                let caller = authorities.credential(peer, headers).await.ok()?;
                let user = rights.authenticate(&caller).await.ok()??;
                let no_answer = async { Response::default() };
                rights.guard(&caller, &user, read, no_answer).await.ok()?
            };
            Box::pin(async { judging.await.is_some() })
        })
    }

    pub(super) fn own_token(&self, request: &Parts) -> Option<OwnToken> {
        continue_token(request).and_then(|token| self.memory.own_token(&token))
    }

    /// The request to pass on in place of one that has a cache's continue token. If there is none,
    /// the token has expired, since only that makes clients start over.
    async fn continued(
        &self,
        visit: &Visit<'_>,
        caller: &Credential,
        has_turn: bool,
    ) -> Result<Option<Parts>, Refusal> {
        let (Some(read), Some(token)) = (visit.read, self.own_token(visit.request)) else {
            return Ok(None);
        };
        // Before its first survey the cache cannot tell whether the token has expired.
        let started = self.routes.check_started();
        // No store shows a change of its CRD, and the survey may be behind.
        let must_ask = self.servers.is_api_only() && self.routes.is_custom(read);
        // Strangers must not cause lists without limit. A caller whose review has failed holds one of few turns.
        // The caller of a table has had no review yet.
        let may_ask = must_ask
            && (visit.user.is_some()
                || has_turn
                || self.rights.authenticate(caller).await?.is_some());
        let written_at = match may_ask {
            true => Box::pin(self.servers.definition_written_at(&read.resource())).await?,
            false => None,
        };
        let prefix = (self.routes).prefix_for_page(read, token.revision, written_at);
        let request =
            prefix.and_then(|prefix| with_their_token(visit.request, read, &prefix, &token));
        let refusal = || started.map_or_else(Refusal::RetryLater, |()| Refusal::ContinueExpired);
        request.map(Some).ok_or_else(refusal)
    }
}
