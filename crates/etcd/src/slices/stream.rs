//! One slice stream: its holder's requests, and the turns in which it is answered.
//!
//! A turn sends the events that wait, then about a block of new slices, then a block of those that
//! come in pieces. Joins are cut only when their turn has come, so however many are asked for, an
//! event waits behind one turn's worth.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use foldhash::HashMap;
use futures::FutureExt;
use tidemark_history::{HistoryId, Indexes, KeyRange, KnownBases, Revision};
use tidemark_kv::Error;
use tidemark_kv::block::{Entry, TARGET_BYTES};
use tidemark_kv::validate::MAX_REQUEST_BYTES;
use tidemark_net::{Peer, Permit, threads};
use tidemark_proto::tidemark::v1::{SliceRequest, SliceUpdate};
use tidemark_slices::source::{
    Cut, Delivery, Ended, Mailbox, Outgoing, Source, StreamId, Subscriber, change,
};
use tidemark_slices::{Join, Part, Refusal, Request, Slice, SliceId, UpdateWriter};
use tokio::time::{Instant, sleep_until};
use tonic::Status;

use super::Slices;
use super::older::OlderPasts;
use crate::backend::Backend;
use crate::bulk;
use crate::call::Call;
use crate::grpc::{RequestReader, ResponseWriter};
use crate::refill::{self, Frame, Frames};
use crate::rights::{Rights, SecretsGuard};

/// A stream with nothing to say says so this often, so that its holder can tell a dead source.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Each stream waits this long between two writes of events for every stream that there is, so a
/// server makes at most 10,000 such writes a second until [`MAX_PAUSE`] is reached.
const PAUSE_PER_STREAM: Duration = Duration::from_micros(100);
const MAX_PAUSE: Duration = Duration::from_millis(10);
/// The most joins, or leaves, for which a stream keeps the source from advancing: about half a millisecond.
const JOINS_PER_TURN: usize = 512;
/// Further requests are left unread while this much of joins waits.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// Further joins wait while this many slices are being sent in pieces.
const MAX_UNFINISHED: usize = 1024;
/// Once those keep this much memory beside the history, further ones are refused. That is shards of
/// eight million objects, so it takes slices that overlap.
const MAX_UNFINISHED_BYTES: usize = 64 << 20;
/// A slice that keeps no more than this is taken even then.
const SMALL_SLICE_BYTES: usize = MAX_UNFINISHED_BYTES / MAX_UNFINISHED;
/// What a joined slice takes here beyond its names.
const SLICE_OVERHEAD_BYTES: usize = 512;
/// A stream takes memory for its slices from the server's budget in parts of this size.
const CLAIM_BYTES: usize = 64 << 10;

type Note<B> = <<B as Backend>::Indexes as Indexes>::Note;

struct Stream<B: Backend> {
    slices: Arc<Slices<B>>,
    peer: Peer,
    rights: Rights,
    secrets: SecretsGuard<B>,
    id: StreamId,
    identity: HistoryId,
    era: u64,
    mailbox: Arc<Mailbox<Note<B>>>,
    writer: ResponseWriter,
    /// The position as the holder knows it, once it has read all that was written.
    sent: Revision,
    /// The highest revision that the holder has asked to hear of.
    reach: Revision,
    /// The joins that have not been cut, each with the revision that it waits for. One that has
    /// been left meanwhile is still in the order.
    waiting: HashMap<SliceId, (Join, Revision)>,
    order: VecDeque<SliceId>,
    waiting_bytes: usize,
    older: OlderPasts<B>,
    joined: HashMap<SliceId, Subscriber>,
    joined_bytes: usize,
    claims: Vec<Permit>,
    /// Those that the source has yet to be told of.
    left: Vec<Subscriber>,
    /// The slices that have pieces to come, in turn, each with when it was cut.
    unfinished: VecDeque<(Outgoing<Note<B>>, Instant)>,
    /// Held while there are any, so that other streams can use their frames.
    frames: Option<Arc<Frames>>,
    known_bases: KnownBases,
}

/// Begins the response, and a task that writes it.
pub fn start<B: Backend>(
    mut call: Call<B>,
    slices: Arc<Slices<B>>,
    slot: Permit,
) -> http::Response<Body> {
    let (requests, interruption) = (call.requests(), call.end_of_watching());
    call.leave_write_path(threads::pool);
    let (writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let secrets = call.secrets_guard();
    let (peer, rights, arrived) = (call.peer, call.route.rights(), Instant::now());
    threads::pool().spawn(async move {
        let front = slices.front.clone();
        let mut stream = Stream::open(slices, peer, rights, secrets, writer).await;
        front.metrics.slice_streams.inc();
        // A message that is cut short is of no use, so the stream ends only between two turns.
        let ending = async {
            tokio::select! {
                biased;
                status = interruption => status,
                () = front.backend.evacuated_since(arrived) => Error::Stopped.into(),
            }
        };
        let Err(status) = stream.run(requests, ending).await;
        front.metrics.slice_streams.dec();
        stream.close(status).await;
        drop(slot);
    });
    response
}

impl<B: Backend> Stream<B> {
    async fn open(
        slices: Arc<Slices<B>>,
        peer: Peer,
        rights: Rights,
        secrets: SecretsGuard<B>,
        writer: ResponseWriter,
    ) -> Self {
        let id = slices.next_stream.fetch_add(1, Ordering::Relaxed);
        let era = slices.front.backend.era();
        let mut source = slices.catch_up().await;
        let (mailbox, identity) = (source.open(id), source.view().identity);
        drop(source);
        slices.hurry.notify_one();
        Self {
            sent: Revision(-1),
            older: OlderPasts::new(slices.front.backend.clone()),
            reach: mailbox.through(),
            slices,
            peer,
            rights,
            secrets,
            id,
            identity,
            era,
            mailbox,
            writer,
            waiting: HashMap::default(),
            order: VecDeque::new(),
            waiting_bytes: 0,
            joined: HashMap::default(),
            joined_bytes: 0,
            claims: Vec::new(),
            left: Vec::new(),
            unfinished: VecDeque::new(),
            frames: None,
            known_bases: KnownBases::NONE,
        }
    }

    async fn run(
        &mut self,
        mut requests: RequestReader,
        ending: impl Future<Output = Status>,
    ) -> Result<Infallible, Status> {
        let mut ending = std::pin::pin!(ending);
        let mut wrote_at = Instant::now();
        loop {
            let streams = self.slices.front.metrics.slice_streams.get() as u32;
            let is_awaited = self.sent < self.reach;
            let pause = Some(MAX_PAUSE.min(PAUSE_PER_STREAM * streams))
                .filter(|pause| !is_awaited && pause.as_millis() > 0);
            let news = async {
                self.mailbox.news.notified().await;
                if let Some(pause) = pause {
                    sleep_until(wrote_at + pause).await;
                }
            };
            let has_room = self.waiting_bytes < MAX_WAITING_BYTES;
            let is_silent = tokio::select! {
                biased;
                status = &mut ending => return Err(status),
                gone = self.writer.abandoned() => return Err(gone),
                request = requests.next(MAX_REQUEST_BYTES), if has_room => {
                    self.accept(request?)?;
                    false
                }
                ids = self.older.fetched() => {
                    self.slices.catch_up().await.build_further();
                    self.slices.hurry.notify_one();
                    self.order.extend(ids);
                    false
                }
                () = tokio::task::yield_now(), if self.has_work() => false,
                () = news => false,
                () = sleep_until(wrote_at + HEARTBEAT) => true,
            };
            // Requests that have arrived together are answered together.
            for _ in 0..JOINS_PER_TURN {
                if self.waiting_bytes >= MAX_WAITING_BYTES {
                    break;
                }
                match requests.next(MAX_REQUEST_BYTES).now_or_never() {
                    Some(request) => self.accept(request?)?,
                    None => break,
                }
            }
            if self.take_turn(is_silent).await? {
                self.writer.flush().await?;
                wrote_at = Instant::now();
            }
        }
    }

    fn has_work(&self) -> bool {
        let through = self.mailbox.through();
        self.sent < self.reach.min(through)
            || self.can_cut(through)
            || !self.left.is_empty()
            || !self.unfinished.is_empty()
    }

    /// Whether the next join's turn has come at this position.
    fn can_cut(&self, position: Revision) -> bool {
        let is_due = |id| (self.waiting.get(id)).is_none_or(|(_, reach)| *reach <= position);
        self.unfinished.len() < MAX_UNFINISHED && self.order.front().is_some_and(is_due)
    }

    fn accept(&mut self, request: Option<SliceRequest>) -> Result<(), Status> {
        let closed = || Status::cancelled("tidemark: the holder has closed the stream");
        let request = request.ok_or_else(closed)?;
        self.known_bases = request.known_bases.into();
        let request = Request::try_from(request)?;
        self.reach = self.reach.max(request.reach);
        if self.mailbox.reach(request.reach) {
            self.slices.hurry.notify_one();
        }
        for join in request.joins {
            let id = join.id;
            self.waiting_bytes += bytes_of(&join.slice);
            self.order.push_back(id);
            let was_waiting = self.waiting.insert(id, (join, request.reach)).is_some();
            if was_waiting || self.joined.contains_key(&id) {
                let twice = format!("tidemark: the slice id {id} is in use");
                return Err(Status::invalid_argument(twice));
            }
        }
        request.leaves.into_iter().for_each(|id| self.leave(id));
        let joined = &self.joined;
        (self.unfinished).retain(|(contents, _)| joined.contains_key(&contents.id));
        if self.order.len() > 2 * self.waiting.len() {
            self.order.retain(|id| self.waiting.contains_key(id));
        }
        Ok(())
    }

    fn leave(&mut self, id: SliceId) {
        self.older.forget(id);
        self.undo_join(id);
    }

    fn undo_join(&mut self, id: SliceId) {
        if let Some((join, _)) = self.waiting.remove(&id) {
            self.waiting_bytes -= bytes_of(&join.slice);
        }
        if let Some(subscriber) = self.joined.remove(&id) {
            self.joined_bytes -= bytes_of(&subscriber.slice);
            self.claims
                .truncate(self.joined_bytes.div_ceil(CLAIM_BYTES));
            self.slices.front.metrics.slices.dec();
            self.left.push(subscriber);
        }
    }

    /// Returns whether it wrote anything.
    async fn take_turn(&mut self, is_silent: bool) -> Result<bool, Status> {
        let mut position = self.mailbox.through();
        let mut cuts = Vec::new();
        if self.can_cut(position) || !self.left.is_empty() {
            (position, cuts) = self.cut().await?;
        }
        let must_tell =
            is_silent || self.sent < position && (self.sent < self.reach || !cuts.is_empty());
        let mut has_written = self.send_changes(position, must_tell).await?;
        if !cuts.is_empty() {
            self.send_answers(cuts).await?;
            has_written = true;
        }
        Ok(self.send_pieces().await? || has_written)
    }

    /// Tells the source of some leaves and joins. Returns its position, at which those are cut.
    async fn cut(&mut self) -> Result<(Revision, Vec<Answer<Cut<B::Indexes>>>), Status> {
        let slices = self.slices.clone();
        let held = slices.source.read().await;
        let source = held.as_ref().filter(|source| source.has(self.id));
        let source = source.ok_or(Ended::Restarted)?;
        let kept = self.left.len().saturating_sub(JOINS_PER_TURN);
        self.left.drain(kept..).for_each(|it| source.leave(&it));
        let position = source.view().revision();
        let (mut cuts, mut unindexed, mut bytes) = (Vec::new(), Vec::new(), 0);
        let (had_joined, mut turns) = (self.joined.len(), 0..JOINS_PER_TURN);
        while bytes < TARGET_BYTES && self.can_cut(position) && turns.next().is_some() {
            let Some((join, _)) = (self.order.pop_front()).and_then(|id| self.waiting.remove(&id))
            else {
                continue;
            };
            let (id, charge) = (join.id, bytes_of(&join.slice));
            self.waiting_bytes -= charge;
            let filter = join.slice.filter.as_ref();
            if filter.is_some_and(|it| source.indexed(&it.definition).is_none()) {
                unindexed.push(join);
                continue;
            }
            let cut = self.admit(source, &join.slice, charge).and_then(|()| {
                let (subscriber, cut) = match self.older.take_answer(id) {
                    // There is nobody to ask, so its own refusal stands.
                    Some(Err(Refusal::NotHere)) => source.join(self.id, join)?,
                    Some(earlier) => source.join_after(self.id, join, earlier?)?,
                    None => {
                        if slices.front.is_cache()
                            && join.after.is_some_and(|it| it < source.floor())
                        {
                            self.older.consider(&join);
                        }
                        source.join(self.id, join)?
                    }
                };
                self.joined.insert(id, subscriber);
                self.joined_bytes += charge;
                bytes += cut.known_bytes();
                Ok(cut)
            });
            cuts.push(cut.map_err(|why| (id, why)));
        }
        drop(held);
        (slices.front.metrics.slices).inc_by((self.joined.len() - had_joined) as i64);
        if !unindexed.is_empty() {
            let mut held = slices.source.write().await;
            let source = held.as_mut().ok_or(Ended::Restarted)?;
            let refuse = |join: &Join| Err((join.id, self.begin_index(source, &join.slice)));
            cuts.extend(unindexed.iter().map(refuse));
        }
        slices.front.join_storm.note_turn(cuts.len());
        // The lock may have passed to a task that the runtime will run on this very thread. Without
        // this, all streams would wait while this one compresses.
        tokio::task::yield_now().await;
        Ok((position, cuts))
    }

    /// Has the source build the index that `slice` needs, and says why it cannot be joined now.
    fn begin_index(&self, source: &mut Source<B::Indexes>, slice: &Slice) -> Refusal {
        let definition = &slice.filter.as_ref().expect("it needs an index").definition;
        let mut begin = || {
            self.check_keys(&slice.keys)?;
            // Another stream may have been quicker.
            if source.indexed(definition).is_none() {
                let may_define = self.peer.caller.may_write();
                source.index_defined(definition, may_define, |it| self.check_keys(it))?;
                self.slices.hurry.notify_one();
            }
            self.check_keys(source.indexed(definition).ok_or(Refusal::NotHere)?)
        };
        begin().err().unwrap_or(Refusal::NotYet)
    }

    fn admit(
        &mut self,
        source: &Source<B::Indexes>,
        slice: &Slice,
        charge: usize,
    ) -> Result<(), Refusal> {
        self.check_keys(&slice.keys)?;
        if let Some(filter) = &slice.filter {
            // A filter brings the unreadable values of its whole collection.
            self.check_keys(source.indexed(&filter.definition).ok_or(Refusal::NotHere)?)?;
        }
        let front = &self.slices.front;
        while self.claims.len() * CLAIM_BYTES < self.joined_bytes + charge {
            let claim = front.slice_budget.try_admit(self.peer.flow(), CLAIM_BYTES);
            self.claims.push(claim.ok_or(Refusal::NotYet)?);
        }
        Ok(())
    }

    fn check_keys(&self, keys: &KeyRange) -> Result<(), Refusal> {
        (self.slices.front.check_secrets(self.rights, keys)).or(Err(Refusal::Forbidden))?;
        let elsewhere = self.slices.front.upstream_for(keys);
        elsewhere.map_or(Ok(()), |_| Err(Refusal::NotHere))
    }

    /// Sends the events up to `position`. With `must_tell`, it sends a message even if there are none.
    async fn send_changes(&mut self, position: Revision, must_tell: bool) -> Result<bool, Status> {
        let mut has_written = false;
        loop {
            let (deliveries, through) = self.mailbox.take(position, TARGET_BYTES)?;
            let tells_more = must_tell && (!has_written || through > self.sent);
            if deliveries.is_empty() && !tells_more {
                return Ok(has_written);
            }
            self.sent = through;
            self.send_deliveries(&deliveries).await?;
            has_written = true;
        }
    }

    async fn send_deliveries(&mut self, all: &[Arc<Delivery<Note<B>>>]) -> Result<(), Status> {
        // The source counts on the state of a slice from its cut, but its holder may not have it yet.
        let lacks_a_state = !self.unfinished.is_empty();
        let mut update = UpdateWriter::default();
        for (event, may_lack) in all.iter().flat_map(|delivery| &delivery.events) {
            update.change(change(event, *may_lack || lacks_a_state));
        }
        let (message, entries) = update.finish();
        let events = &self.slices.front.metrics.slice_events;
        events.inc_by(message.has_previous.len() as u64);
        let shared = all.first().and_then(|delivery| delivery.frame.as_ref());
        let compress = || match entries.is_empty() {
            true => Frame::default(),
            false => Frame::new(&entries, self.known_bases),
        };
        let may_share = !lacks_a_state && self.known_bases == KnownBases::ALL;
        let frame = match shared.filter(|_| may_share) {
            Some(frame) => frame.get_or_init(compress).clone(),
            None => compress(),
        };
        self.put(message, frame).await
    }

    async fn send_answers(&mut self, mut cuts: Vec<Answer<Cut<B::Indexes>>>) -> Result<(), Status> {
        Cut::locate_keys(cuts.iter_mut().flatten());
        let mut bytes = 0;
        let mut kept: usize = self.unfinished.iter().map(|(it, _)| it.own_bytes()).sum();
        let mut first_piece = |cut: Answer<Cut<B::Indexes>>| {
            let id = cut.as_ref().map_or_else(|(id, _)| *id, |cut| cut.id);
            let mut contents = cut?.gather().map_err(|why| (id, why))?;
            if kept > MAX_UNFINISHED_BYTES && contents.own_bytes() > SMALL_SLICE_BYTES {
                return Err((id, Refusal::TooLarge));
            }
            kept += contents.own_bytes();
            // Once the turn's bytes are spent, a slice is only announced.
            let taken = (bytes < 2 * TARGET_BYTES).then(|| {
                contents.take(|entry| {
                    bytes += entry.encoded_len();
                    bytes >= 2 * TARGET_BYTES
                })
            });
            Ok((contents, taken))
        };
        let mut answers: Vec<Answer<_>> = cuts.into_iter().map(&mut first_piece).collect();
        answers.retain_mut(|answer| match answer {
            Ok((contents, _)) => {
                self.older.forget(contents.id);
                true
            }
            Err((id, refusal @ Refusal::TooOld(_))) => !self.defer(*id, refusal),
            Err(_) => true,
        });
        if answers.is_empty() {
            return Ok(());
        }
        let mut update = UpdateWriter::default();
        for answer in &mut answers {
            let outcome = answer.as_ref().map(|_| ()).map_err(|(_, why)| *why);
            self.slices.front.metrics.count_join(outcome);
            match answer {
                Ok((contents, taken)) => {
                    let piece = contents.piece(taken.take());
                    update.joined(contents.quiet_from, contents.is_resume_point, piece)
                }
                Err((id, why)) => {
                    update.refused(*id, *why);
                    self.leave(*id);
                }
            }
        }
        let (message, entries) = update.finish();
        let frame = Frame::new(&entries, self.known_bases);
        let unfinished = answers.into_iter().flatten().map(|(contents, _)| contents);
        let unfinished = unfinished.filter(|contents| !contents.is_sent());
        (self.unfinished).extend(unfinished.map(|contents| (contents, Instant::now())));
        self.put(message, frame).await
    }

    /// Has a join that is too old wait for older events, if there is hope of them.
    fn defer(&mut self, id: SliceId, refusal: &mut Refusal) -> bool {
        let Some(join) = self.older.try_again(id, refusal) else {
            return false;
        };
        self.undo_join(id);
        self.waiting_bytes += bytes_of(&join.slice);
        self.waiting.insert(id, (join, Revision(0)));
        true
    }

    /// Sends about a block, of the unfinished slices in turn. Returns whether there were any.
    async fn send_pieces(&mut self) -> Result<bool, Status> {
        let mut bytes = 0;
        while bytes < TARGET_BYTES
            && let Some((mut contents, cut_at)) = self.unfinished.pop_front()
        {
            bulk::check_lifetime(cut_at)?;
            let mut length = 0;
            let taken = contents.take(|entry| {
                length += entry.encoded_len();
                refill::ends_block(entry, length)
            });
            bytes += length;
            let piece = contents.piece(Some(taken));
            let may_be_shared = contents.is_range && piece.past.is_empty();
            let mut update = UpdateWriter::default();
            update.more(piece);
            let (message, entries) = update.finish();
            let frame = match may_be_shared {
                true => self.shared_frame(&entries).await,
                false => Frame::new(&entries, self.known_bases),
            };
            self.put(message, frame).await?;
            if !contents.is_sent() {
                self.unfinished.push_back((contents, cut_at));
            }
        }
        if let Some(frames) = self.frames.take_if(|_| self.unfinished.is_empty()) {
            tokio::spawn(frames.linger());
        }
        Ok(bytes > 0)
    }

    /// The frame of consecutive records, which a scan or another stream may have compressed.
    async fn shared_frame(&mut self, entries: &[Entry<'_>]) -> Frame {
        let frames = self
            .frames
            .get_or_insert_with(|| self.slices.frames.join(self.known_bases));
        let contents = refill::Contents::of_records(entries);
        let history = (self.identity.0, self.era);
        (frames.compress(history, contents, entries)).await
    }

    async fn put(&mut self, message: SliceUpdate, frame: Frame) -> Result<(), Status> {
        self.secrets.check_held().await?;
        let message = SliceUpdate {
            header: self.slices.front.header(self.identity, self.sent),
            raw_length: frame.raw_length as u32,
            payload: frame.payload,
            ..message
        };
        self.writer.put(&message).await
    }

    async fn close(mut self, status: Status) {
        let metrics = &self.slices.front.metrics;
        metrics.slices.dec_by(self.joined.len() as i64);
        self.unfinished.clear();
        self.mailbox.end(Ended::Restarted);
        self.left.extend(self.joined.into_values());
        let leaving = async {
            if let Some(source) = &mut *self.slices.source.write().await {
                source.close(self.id);
            }
            for some in self.left.chunks(JOINS_PER_TURN) {
                if let Some(source) = &*self.slices.source.read().await {
                    some.iter().for_each(|subscriber| source.leave(subscriber));
                }
            }
        };
        tokio::join!(self.writer.finish(Err(status)), leaving);
    }
}

/// What came of a join.
type Answer<T> = Result<T, (SliceId, Refusal)>;

/// Roughly the memory that following `slice` takes.
fn bytes_of(slice: &Slice) -> usize {
    let filter = slice.filter.as_ref().map_or(0, |filter| {
        filter.definition.len()
            + match &filter.part {
                Part::Owner(name) => name.len(),
                Part::Shard(shard) => size_of_val(&shard.hashes[..]),
            }
    });
    let end = slice.keys.end.as_ref().map_or(0, |end| end.len());
    SLICE_OVERHEAD_BYTES + slice.keys.start.len() + end + filter
}
