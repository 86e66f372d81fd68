//! One slice stream to one member: sends what the table asks for, and hands it the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use anyhow::{Context, bail, ensure};
use futures::FutureExt;
use futures::TryStreamExt;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tidemark_history::{History, KeyRange, Revision};
use tidemark_proto::tidemark::v1::slices_client::SlicesClient;
use tidemark_proto::tidemark::v1::{SliceRequest, SliceUpdate};
use tidemark_slices::{
    self as slices, Join, MAX_JOINS, Request, SliceId, State, Update, read_update,
};
use tokio::time::Instant;
use tonic::transport::Channel;

use super::assembly::Assembly;
use super::joins::Joins;
use super::overdue::Overdue;
use super::{Decline, rejoin};
use crate::barrier::Probed;
use crate::change::Change;
use crate::index::{Index, Record, View, admit_as};
use crate::slices::{Ask, Refusal, Route, SliceHistory, Slices, max_bytes, name_bytes};
use crate::timing::{REFILL_TIMEOUT, duration_of};
use crate::upstream::Patience;
use crate::upstream::Upstream;
use crate::upstream::{Batch, Compacted, Followed, ReplacedVersions};

/// Well below what a source takes in one request.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// A source's first heartbeat may have left before it was asked for anything.
const STUCK_HEARTBEATS: usize = 2;
/// What a join takes in a request beside its names.
const JOIN_BYTES: usize = 64;
/// How much may be arriving in pieces, counted unpacked, as a multiple of the memory for all slices.
/// It is more than the largest slice.
const ARRIVING_PER_ROOM: usize = 3;
const MAX_REVISION_BYTES: usize = 64 << 20;
/// The name under which a feed follows the record of collections. The table's names begin after it.
const RECORD: SliceId = 1;

type Updates = Vec<Update<Arc<Record>>>;

pub struct SliceStream {
    upstream: Arc<Upstream>,
    slices: Arc<Slices>,
    start: Probed,
    /// The position of its member.
    member: usize,
    /// The count of fences when it was opened.
    fences: u64,
    /// What its slices' histories start from.
    blank: View,
    meter: Arc<AtomicUsize>,
    requests: mpsc::UnboundedSender<SliceRequest>,
    responses: BoxStream<'static, tonic::Result<SliceUpdate>>,
    followed: Arc<Followed>,
    joins: Joins,
    route: Route,
    leaves: Vec<SliceId>,
    /// The highest position that it has asked for.
    reach: Revision,
    /// The source's position, and how many heartbeats in a row have shown it there, short of `reach`.
    stuck: (Revision, usize),
    overdue: Overdue,
    assembly: Assembly,
    /// It is inside `completing` while that runs.
    replaced: Option<ReplacedVersions>,
    /// A message whose damaged values wait for their last good versions. Later messages wait too.
    completing: Option<BoxFuture<'static, (Updates, ReplacedVersions)>>,
    ready: Option<Batch>,
    messages: usize,
    total_asks: usize,
}

impl SliceStream {
    /// Opens a stream whose events follow `after`, and that takes the asks of `route`.
    pub async fn open(
        upstream: &Arc<Upstream>,
        slices: &Arc<Slices>,
        start: Probed,
        (member, channel): (usize, Channel),
        after: Revision,
        route: Route,
    ) -> anyhow::Result<Self> {
        let fences = upstream.members.recent.lock().fences;
        let (requests, outgoing) = mpsc::unbounded();
        if route == Route::Feed {
            // It leaves with the call, so that its answer takes no further round trip.
            _ = requests.unbounded_send(join_of_record(upstream, after).into());
        }
        let mut client = SlicesClient::new(channel).max_decoding_message_size(usize::MAX);
        let index = Index::of_slices(upstream.catalog(), start.era);
        let blank = History::without_state(start.identity, after, index);
        let responses = match client.follow(outgoing).await {
            Err(status) if status.code() == tonic::Code::Unimplemented => bail!(Decline::Never),
            answer => answer?.into_inner(),
        };
        let followed = upstream.members.followed_from(start);
        Ok(Self {
            responses: followed.admitted(responses, |it| it.header),
            followed,
            upstream: upstream.clone(),
            slices: slices.clone(),
            start,
            member,
            fences,
            blank: blank.draft().clone(),
            meter: slices.with(|table| table.meter()),
            requests,
            joins: Joins::default(),
            route,
            leaves: Vec::new(),
            reach: Revision(0),
            stuck: (Revision(0), 0),
            overdue: Overdue::default(),
            assembly: Assembly::new(upstream.catalog(), max_revision_bytes(upstream), after),
            replaced: None,
            completing: None,
            ready: None,
            messages: 0,
            total_asks: 0,
        })
    }

    /// Joins the slices that an earlier stream followed, and fetches what they have missed since.
    /// Those that this member refuses are dropped, and the others go on.
    pub async fn rejoin(
        &mut self,
        patience: &mut Patience,
    ) -> anyhow::Result<Result<(), Compacted>> {
        let (after, mut pasts) = (
            self.assembly.through,
            BTreeMap::from([(RECORD, Vec::new())]),
        );
        let max_bytes = self.upstream.window_limit(&self.blank);
        let (mut request, mut bytes) = (self.request(after), 0);
        for (id, slice) in self.slices.with(|table| table.followed()) {
            bytes += JOIN_BYTES + name_bytes(&slice);
            pasts.insert(id, Vec::new());
            request.joins.push(Join {
                id,
                slice: (*slice).clone(),
                state: State::Unneeded,
                after: Some(after),
                max_bytes,
                spares_previous: false,
            });
            if bytes >= MAX_REQUEST_BYTES || request.joins.len() == MAX_JOINS {
                self.send(std::mem::take(&mut request));
                bytes = 0;
            }
        }
        self.send(request);
        let (mut runs, mut changes, mut position) = (Vec::new(), Vec::new(), after);
        let (mut refused, mut room) = (BTreeSet::new(), max_bytes);
        while !pasts.is_empty() {
            let message = patience.wait(self.responses.try_next()).await?;
            for update in self.read(message)? {
                let piece = match update {
                    Update::Changes { events, through } => {
                        // They wait for the pasts, which a slow edge may never get to the end of.
                        for change in events.into_iter().map(Change::from) {
                            let Some(left) = room.checked_sub(change.bytes()) else {
                                return Ok(Err(Compacted));
                            };
                            room = left;
                            changes.push(change);
                        }
                        position = position.max(through);
                        continue;
                    }
                    Update::Joined { piece, .. } | Update::More(piece) => piece,
                    Update::Refused(_, slices::Refusal::TooOld(_)) => return Ok(Err(Compacted)),
                    Update::Refused(_, slices::Refusal::NotYet) if self.gives_way() => {
                        bail!(Decline::NotYet)
                    }
                    Update::Refused(RECORD, why) => {
                        bail!("it does not serve the record of collections: {why:?}")
                    }
                    Update::Refused(id, _) => {
                        refused.extend(pasts.remove(&id).map(|_| id));
                        continue;
                    }
                };
                let past = pasts.get_mut(&piece.id).context("it sent another slice")?;
                for change in piece.past.into_iter().map(Change::from) {
                    let Some(left) = room.checked_sub(change.bytes()) else {
                        return Ok(Err(Compacted));
                    };
                    room = left;
                    past.push(change);
                }
                if piece.is_last {
                    runs.extend(pasts.remove(&piece.id).filter(|past| !past.is_empty()));
                }
            }
        }
        (self.slices).with(|table| table.drop_followed(|id, _| refused.contains(&id)));
        self.take_changes(rejoin::merge(runs.into_iter().chain([changes])), position)?;
        Ok(Ok(()))
    }

    /// Asks the source to say when it has reached `revision`.
    pub fn request_progress(&mut self, revision: Revision) {
        if revision > self.reach {
            let request = self.request(revision);
            self.send(request);
        }
    }

    /// How many messages have arrived.
    pub fn messages(&self) -> usize {
        self.messages
    }

    /// How many asks it has sent that have had no answer.
    pub fn asks(&self) -> usize {
        self.joins.len()
    }

    /// How many asks it has ever sent.
    pub fn total_asks(&self) -> usize {
        self.total_asks
    }

    /// Serves the table until the next message has been dealt with, and returns the events that it
    /// completed, if it moved the stream on. Cancelling it loses nothing.
    pub async fn next(&mut self) -> anyhow::Result<Option<Batch>> {
        while self.ready.is_none() {
            if let Some(completing) = &mut self.completing {
                let (updates, replaced) = completing.await;
                (self.completing, self.replaced) = (None, Some(replaced));
                self.apply_all(updates)?;
                break;
            }
            self.ask();
            let has_room = self.joins.len() < self.max_asks();
            tokio::select! {
                biased;
                message = self.responses.try_next() => {
                    let mut updates = self.read(message?)?;
                    if !versions_in_pieces(&mut updates).any(|it| ReplacedVersions::is_incomplete(it)) {
                        self.apply_all(updates)?;
                        break;
                    }
                    self.begin_completing(updates);
                }
                () = self.slices.news(self.route), if has_room => {}
            }
        }
        Ok(self.ready.take())
    }

    /// Looks up whom the damaged values in slices concern, as the feed does for its events.
    fn begin_completing(&mut self, mut updates: Updates) {
        let new = || ReplacedVersions::new(&self.upstream, self.start);
        let mut replaced = self.replaced.take().unwrap_or_else(new);
        let completing = async move {
            for piece in updates.iter_mut().filter_map(piece_in) {
                replaced.complete_all(&mut piece.state).await;
                for slices::Change { record, previous } in &mut piece.past {
                    replaced.complete_change(record, previous).await;
                }
            }
            (updates, replaced)
        };
        self.completing = Some(completing.boxed());
    }

    fn apply_all(&mut self, updates: Updates) -> anyhow::Result<()> {
        updates
            .into_iter()
            .try_for_each(|update| self.apply(update))?;
        self.shed();
        Ok(())
    }

    /// Sends what the table asks for, as far as there is room.
    fn ask(&mut self) {
        let room = self.max_asks().saturating_sub(self.joins.len());
        let (mut asks, mut bytes) = (Vec::new(), 0);
        self.slices.with(|table| {
            if self.route == Route::Feed {
                self.leaves.append(&mut table.take_leaves());
            }
            while asks.len() < room
                && bytes < MAX_REQUEST_BYTES
                && let Some(ask) = table.take_ask(self.route, self.start)
            {
                bytes += 2 * (JOIN_BYTES + name_bytes(&ask.slice));
                asks.push(ask);
            }
        });
        if !asks.is_empty() {
            let head = self.upstream.history.view().revision();
            let probed = Some(self.upstream.proof.latest()).filter(|it| it.era == self.start.era);
            let latest = head.max(probed.unwrap_or(self.start).revision);
            let since = asks.iter().filter_map(|ask| ask.since);
            let mut request =
                self.request(since.fold(latest.max(self.assembly.through), Revision::max));
            self.total_asks += asks.len();
            if self.asks() == 0 {
                self.overdue = Overdue::default();
            }
            let catalog = self.upstream.catalog();
            for ask in asks {
                let max_bytes = max_bytes(&ask.slice, self.upstream.settings.slice_limit(0));
                self.joins.begin(ask, &catalog, max_bytes, &mut request);
            }
            self.send(request);
        }
        for leaves in std::mem::take(&mut self.leaves).chunks(MAX_JOINS) {
            self.send(Request {
                leaves: leaves.to_vec(),
                ..Request::default()
            });
        }
    }

    /// It bounds what a mirror's clients can cost the store, and still keeps the link busy.
    fn max_asks(&self) -> usize {
        match self.route {
            // A restarted edge asks for 50,000, and a round trip takes up to 0.1 s while its link is full.
            // Each is up to two joins, and they have to fit one request.
            Route::Feed => MAX_JOINS / 2,
            Route::Lane => 64,
            // Only the lanes to one member go on meanwhile, with one slice each.
            Route::WideLane if self.do_nodes_wait() => {
                let members = &self.upstream.members;
                usize::from(self.member == members.well_from(members.preferred().position))
            }
            Route::WideLane => 16,
        }
    }

    fn do_nodes_wait(&self) -> bool {
        (self.upstream.congestion.lock()).do_nodes_wait(Instant::now())
    }

    /// Shards can overlap, so those that are arriving could together be many times all the data.
    fn shed(&mut self) {
        let room = self.upstream.settings.slice_limit(0);
        let max_bytes = room.saturating_mul(ARRIVING_PER_ROOM);
        while let Some(ask) = self.joins.shed(max_bytes, &mut self.leaves) {
            self.slices.with(|table| table.refuse(&ask, Refusal::Full));
        }
    }

    fn request(&mut self, reach: Revision) -> Request {
        self.reach = self.reach.max(reach);
        Request {
            reach,
            ..Request::default()
        }
    }

    fn send(&self, request: Request) {
        // A stream that has ended shows in its responses.
        _ = self.requests.unbounded_send(request.into());
    }

    fn read(&mut self, message: Option<SliceUpdate>) -> anyhow::Result<Updates> {
        let message = message.context("the stream of slices ended")?;
        let position = self.followed.revision_in(message.header.as_ref())?;
        self.messages += 1;
        // A member that is cut off from the others is not silent, but its joins would wait for good.
        let is_heartbeat = message.answers.is_empty() && message.has_previous.is_empty();
        let is_stuck = is_heartbeat && position == self.stuck.0 && position < self.reach;
        self.stuck = (position, if is_stuck { self.stuck.1 + 1 } else { 0 });
        ensure!(
            self.stuck.1 < STUCK_HEARTBEATS,
            "it does not reach revision {}",
            self.reach
        );
        if self.asks() > 0 {
            self.check_joins(!message.answers.is_empty(), position)?;
        }
        // The mirror may have taken on a collection, and this message may answer a join of that.
        let catalog = &self.upstream.catalog();
        (self.blank.indexes.catalog, self.assembly.catalog) = (catalog.clone(), catalog.clone());
        Ok(read_update(&message, |entry, value| {
            admit_as(catalog, entry, value)
        })?)
    }

    /// Fails if the member holds up the joins, and another may not.
    fn check_joins(&mut self, has_answers: bool, position: Revision) -> anyhow::Result<()> {
        (self.overdue).note(Instant::now(), has_answers, position, self.reach);
        let members = &self.upstream.members;
        let (member, round_trip) = (members.at(self.member), members.round_trip());
        // The feed judges its member's position itself, whether or not joins are out.
        let is_behind = self.route != Route::Feed && self.overdue.is_behind(round_trip);
        // If all members are slow, going round them more than once would get a reader no answer.
        let is_past = |slow_at: Instant| slow_at.elapsed() > duration_of(REFILL_TIMEOUT);
        if (is_behind || self.overdue.is_unanswered(round_trip))
            && members.has_alternative_to(member, is_past)
        {
            member.note_slowness();
            bail!("it does not answer the requests for slices");
        }
        Ok(())
    }

    fn apply(&mut self, update: Update<Arc<Record>>) -> anyhow::Result<()> {
        let piece = match update {
            Update::Changes { events, through } => {
                return self.take_changes(events.into_iter().map(Change::from), through);
            }
            Update::Refused(id, why) => {
                let ask = self.joins.refuse(id, &mut self.leaves);
                return ask.map_or(Ok(()), |ask| self.refused(&ask, why));
            }
            Update::Joined {
                at,
                quiet_from,
                is_resume_point,
                piece,
            } => {
                self.joins.cut(piece.id, at, quiet_from, is_resume_point)?;
                piece
            }
            Update::More(piece) => piece,
        };
        if let Some(answered) = self.joins.add(piece, &mut self.leaves)? {
            if let Err(failure) = (self.upstream.members.recent.lock()).check_fences(self.fences) {
                self.slices.with(|table| table.put_back(&answered.ask));
                return Err(failure);
            }
            let growth = max_bytes(&answered.ask.slice, self.upstream.settings.slice_limit(0));
            let contents =
                SliceHistory::new(&self.blank, answered.delivered, growth, self.meter.clone());
            self.upstream.metrics.slice_joins.inc();
            self.upstream.members.sources.lock().forgive(self.member);
            (self.slices).with(|table| table.joined(&answered.ask, contents, answered.since));
        }
        Ok(())
    }

    fn refused(&self, ask: &Ask, why: slices::Refusal) -> anyhow::Result<()> {
        match why {
            slices::Refusal::TooLarge => self.slices.with(|table| table.too_large(ask)),
            slices::Refusal::TooOld(oldest) => self.slices.with(|it| it.too_old(ask, oldest)),
            slices::Refusal::NotHere | slices::Refusal::Forbidden => {
                self.slices.with(|table| table.not_cut(ask));
            }
            slices::Refusal::NotYet => {
                // The feed stays for the sake of its other slices. And a member begins to index a
                // custom kind only when it is asked, so the next one would be no further.
                let catalog = &self.blank.indexes.catalog;
                let collection = catalog.collection_of(&ask.slice.keys.start);
                let is_custom = collection.is_some_and(|it| !it.has_protobuf());
                if self.route != Route::Feed && !is_custom && self.gives_way() {
                    self.slices.with(|table| table.put_back(ask));
                    bail!(Decline::NotYet);
                }
                self.slices.with(|it| it.not_yet(ask, self.route));
            }
        }
        Ok(())
    }

    /// Notes that the member cannot cut a slice yet, and says whether another is worth asking.
    fn gives_way(&self) -> bool {
        if self.upstream.members.only_source_of_past().is_some() {
            return false;
        }
        let (mut sources, now) = (self.upstream.members.sources.lock(), Instant::now());
        sources.note(self.member, Decline::NotYet, now);
        sources.choose(self.member, now).is_ok()
    }

    fn take_changes(
        &mut self,
        events: impl IntoIterator<Item = Change>,
        through: Revision,
    ) -> anyhow::Result<()> {
        // An event without its previous version concerns only joins that are about to be left.
        for change in events.into_iter().filter(Change::is_complete) {
            self.assembly.push(change)?;
        }
        let Some((batch, discarded)) = self.assembly.finish(through) else {
            return Ok(());
        };
        if !discarded.is_empty() {
            let begun = self
                .joins
                .cancel_followed(|it| discarded.concerns(it), &mut self.leaves);
            self.slices.with(|table| {
                begun.iter().for_each(|ask| table.put_back(ask));
                table.drop_followed(|_, slice| discarded.concerns(slice));
            });
        }
        self.ready = Some(batch);
        Ok(())
    }
}

fn join_of_record(upstream: &Upstream, after: Revision) -> Request {
    let join = Join {
        id: RECORD,
        slice: slices::Slice {
            keys: KeyRange::key(upstream.definitions.key()),
            filter: None,
        },
        state: State::Unneeded,
        after: Some(after),
        max_bytes: MAX_REVISION_BYTES,
        spares_previous: false,
    };
    Request {
        reach: after,
        joins: vec![join],
        leaves: Vec::new(),
    }
}

fn versions_in_pieces(updates: &mut Updates) -> impl Iterator<Item = &mut Arc<Record>> {
    updates.iter_mut().filter_map(piece_in).flat_map(|piece| {
        let past =
            (piece.past.iter_mut()).flat_map(|it| it.previous.iter_mut().chain([&mut it.record]));
        piece.state.iter_mut().chain(past)
    })
}

fn piece_in(update: &mut Update<Arc<Record>>) -> Option<&mut slices::Piece<Arc<Record>>> {
    match update {
        Update::Joined { piece, .. } | Update::More(piece) => Some(piece),
        Update::Changes { .. } | Update::Refused(..) => None,
    }
}

/// The feed may hold several revisions that the window has yet to take.
fn max_revision_bytes(upstream: &Upstream) -> usize {
    (upstream.settings.window_limit(0) / 4).min(MAX_REVISION_BYTES)
}

impl Drop for SliceStream {
    fn drop(&mut self) {
        let unanswered = self.joins.drain();
        (self.slices).with(|table| unanswered.for_each(|ask| table.put_back(&ask)));
    }
}
