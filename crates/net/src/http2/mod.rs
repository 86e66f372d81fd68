//! The server's side of HTTP/2 (RFC 9113).
//!
//! A connection owns its answers as rows of a table. It has one task and one timer, and each of its
//! turns is one write: it reads what has arrived, polls the rows that were woken, and sends all that
//! they produced. An idle connection holds no buffer, and an idle answer has no task or timer of its
//! own. journal/own-http2.md has what that gains over hyper.

mod frame;
mod headers;
mod hpack;
mod huffman;
mod liveness;
mod round_trips;
mod session;
mod stream;
mod unsent;
mod upload;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use h2::Reason;
use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::task::coop::{has_budget_remaining, unconstrained};
use tokio::time::{Instant, timeout};

pub(crate) use self::frame::MAX_PAYLOAD_BYTES;
use self::liveness::{Liveness, Verdict};
pub(crate) use self::session::Respond;
use self::session::{Session, Stage};
use self::stream::{Pause, WRITE_BYTES};
use crate::dials::{FirstRequests, RequestCounter};
use crate::task::Wishes;
use crate::{Class, Io, Limits, Peer, State};

const READ_BYTES: usize = 64 << 10;
const READS_PER_TURN: usize = 4;
/// Not every poll uses up tokio's allowance, and what has been framed must not wait for thousands.
const POLLS_PER_TURN: usize = 256;
/// Nor for a few that are slow, such as those that begin large lists.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// A client that leaves this much unread is not read either, or its pings could fill our memory.
const MAX_UNSENT_BYTES: usize = 4 * WRITE_BYTES;
/// How many turns a busy connection takes before other tasks may run.
const TURNS_PER_POLL: usize = 2;
/// A client that takes no data on any stream for this long has stopped reading the whole connection.
const STUCK: Duration = Duration::from_secs(10);
/// How long a client has to close its side, after it has got our last byte.
const LINGER: Duration = Duration::from_secs(1);

struct Driver {
    io: Box<dyn Io>,
    session: Session,
    /// Given to the socket, so that it is asked only when it has something to say.
    socket_waker: Waker,
    may_read: bool,
    /// No row wants to be polled before this.
    earliest: Option<Instant>,
    has_seen: State,
    /// `None` on a port that lets its clients pause for any time.
    liveness: Option<Liveness>,
    /// When it last sent data, if it has had no room for more since.
    stuck_since: Option<Instant>,
    stall_limit: Duration,
}

/// Why a row is polled.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cue {
    Woken,
    /// It has left the queue of those that wait for room to send.
    RoomToSend,
    /// It has left the queue of those that wait to produce a chunk.
    RoomToProduce,
}

/// Serves a client whose preface has been read, until the connection ends.
pub(crate) async fn serve(
    io: Box<dyn Io>,
    peer: Peer,
    respond: Respond,
    first_requests: FirstRequests,
    limits: &Limits,
) -> anyhow::Result<()> {
    let mut driver = Box::new(Driver::new(io, peer, respond, limits));
    driver.session.first_requests = Some(RequestCounter::new(first_requests));
    let Some(outcome) = poll_fn(|cx| driver.poll(cx)).await? else {
        return Ok(());
    };
    driver.session.streams.clear();
    // Closing with bytes unread is a reset, which would destroy what the client has yet to read.
    let Driver { io, session, .. } = &mut *driver;
    let connection = session.peer.connection.clone();
    let mut closing = Box::pin(async {
        poll_fn(|cx| session.sender.outbox.poll_write(&mut **io, cx)).await?;
        io.shutdown().await?;
        tokio::io::copy(io, &mut tokio::io::sink()).await
    });
    loop {
        let was_delivering = connection.is_delivering();
        if Box::pin(timeout(LINGER, &mut closing)).await.is_ok()
            || !(was_delivering || connection.is_delivering())
        {
            break;
        }
    }
    outcome.map_err(|reason| anyhow::anyhow!("the client broke HTTP/2's rules: {reason}"))
}

/// `None` if the client has left. Otherwise we close, after a GOAWAY.
type Ending = Option<Result<(), Reason>>;

impl Driver {
    fn new(io: Box<dyn Io>, peer: Peer, respond: Respond, limits: &Limits) -> Self {
        let liveness = (!limits.allows_pauses).then(|| Liveness::new(Instant::now()));
        Self {
            io,
            socket_waker: peer.connection.socket_waker(),
            session: Session::new(peer, respond, limits),
            may_read: true,
            earliest: liveness.as_ref().map(|it| it.next_check),
            liveness,
            stuck_since: None,
            stall_limit: limits.stall,
            has_seen: Default::default(),
        }
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Ending>> {
        for turn in 1.. {
            self.hear();
            let has_read = self.may_read;
            if let Poll::Ready(ending) = self.poll_read()? {
                return Poll::Ready(Ok(ending));
            }
            if has_read {
                // What has arrived may have woken the readers of requests.
                self.hear();
            }
            self.send();
            if self.follow_state() == State::Aborted {
                return Poll::Ready(Ok(None));
            }
            self.session.renew_window();
            // What has been framed leaves now, even if the answers have used up tokio's allowance.
            let Self { io, session, .. } = self;
            let writing = poll_fn(|cx| session.sender.outbox.poll_write(&mut **io, cx));
            let socket = &mut Context::from_waker(&self.socket_waker);
            let is_written = pin!(unconstrained(writing)).poll(socket)?.is_ready();
            if is_written
                && session.streams.is_empty()
                && matches!(session.stage, Stage::Closing(_))
            {
                return Poll::Ready(Ok(Some(Ok(()))));
            }
            let sender = &session.sender;
            let has_more = (is_written && sender.has_room() && !sender.waiting.is_empty())
                || (sender.outbox.len() < MAX_UNSENT_BYTES
                    && (session.has_waiting() || (self.may_read && !session.is_behind())))
                || sender.unsent.can_resume()
                || session.has_woken();
            if !has_more {
                break;
            }
            if turn == TURNS_PER_POLL || !has_budget_remaining() {
                cx.waker().wake_by_ref();
                break;
            }
        }
        let sender = &mut self.session.sender;
        let (has_sent, is_stuck) = (std::mem::take(&mut sender.has_sent), !sender.has_room());
        let earlier = self.stuck_since.filter(|_| !has_sent);
        self.stuck_since = is_stuck.then(|| earlier.unwrap_or_else(Instant::now));
        let deadlines = [self.earliest, sender.unsent.plan_review()];
        for deadline in deadlines.into_iter().flatten() {
            self.session.peer.connection.wake_at(deadline);
        }
        Poll::Pending
    }

    /// Takes the connection's mail, and wakes the rows whose turn or time has come.
    fn hear(&mut self) {
        let session = &mut self.session;
        let mut news = session.peer.connection.take_news(&mut session.woken);
        self.may_read |= news.is_socket_ready;
        if !news.round_trips.is_empty() {
            let payload = (session.round_trips).begin(news.round_trips, session.streams.len());
            session.sender.put(frame::PING, 0, 0, &payload);
        }
        for (id, limit, aborted) in news.suspected {
            let stalls = (session.streams.get(&id)).map(|it| [it.stalled_since, self.stuck_since]);
            if (stalls.into_iter().flatten().flatten()).any(|since| since.elapsed() >= limit) {
                aborted.inc();
                news.aborted.push(id);
            }
        }
        let unread =
            (session.sender.unsent).review(&session.streams, self.stuck_since, self.stall_limit);
        if let Some(counter) = session.peer.connection.shared.unread_answers.get()
            && !unread.is_empty()
        {
            counter.inc_by(unread.len() as u64);
        }
        for id in news.aborted.into_iter().chain(unread) {
            if self
                .stuck_since
                .is_some_and(|since| since.elapsed() >= STUCK)
            {
                // A reset of the stream would queue behind what the client is not reading.
                session.peer.connection.abort();
            } else if session.streams.contains_key(&id) {
                // etcd's client resumes a watch after this code, and gives it up after CANCEL. A read
                // fails either way. Only REFUSED_STREAM is retried, and that would deny any effect.
                session.reset(id, Reason::INTERNAL_ERROR);
            }
        }
        for class in (Class::ALL.into_iter()).filter(|class| news.granted & class.bits() != 0) {
            let first = session.peer.connection.last_writer(class) + 1;
            for ids in [first..u32::MAX, 0..first] {
                for (&id, stream) in session.streams.range_mut(ids) {
                    if stream.wishes.turns & news.granted & class.bits() != 0 {
                        stream.wake(id, &mut session.woken);
                    }
                }
            }
        }
        let now = self.earliest.map(|earliest| (earliest, Instant::now()));
        let Some((_, now)) = now.filter(|(earliest, now)| earliest <= now) else {
            return;
        };
        // The socket then checks on its peer now, and need not wake this task for that later.
        self.may_read = true;
        let mut later = Wishes::default();
        if let Some(liveness) = &mut self.liveness {
            match liveness.check(now) {
                Some(Verdict::Ping) => session.sender.put(frame::PING, 0, 0, &[0; 8]),
                Some(Verdict::Drop) => session.peer.connection.abort(),
                None => {}
            }
            later.wake_at(liveness.next_check);
        }
        match session.stage {
            Stage::Warned(until) if until <= now => session.refuse_further_streams(),
            Stage::Warned(until) => later.wake_at(until),
            Stage::Open | Stage::Closing(_) => {}
        }
        let mut expired = Vec::new();
        for (&id, stream) in &mut session.streams {
            match stream.wishes.cancel_at {
                Some(deadline) if deadline <= now => expired.push(id),
                Some(deadline) => later.wake_at(deadline),
                None => {}
            }
            match stream.wishes.deadline {
                Some(deadline) if deadline <= now => stream.wake(id, &mut session.woken),
                Some(deadline) => later.wake_at(deadline),
                None => {}
            }
        }
        for id in expired {
            session.reset(id, Reason::CANCEL);
        }
        self.earliest = later.deadline;
    }

    /// Tells the client and every row when the connection is asked to close.
    fn follow_state(&mut self) -> State {
        let session = &mut self.session;
        let state = session.peer.connection.state();
        if std::mem::replace(&mut self.has_seen, state) == state {
            return state;
        }
        if session.stage == Stage::Open {
            let until = session.warn(Instant::now());
            self.earliest = Some(self.earliest.map_or(until, |earliest| earliest.min(until)));
        }
        for (&id, stream) in &mut session.streams {
            stream.wake(id, &mut session.woken);
        }
        state
    }

    /// Ready if the connection is over.
    fn poll_read(&mut self) -> Poll<io::Result<Ending>> {
        if self.session.sender.outbox.len() < MAX_UNSENT_BYTES
            && let Err(reason) = self.session.handle_waiting()
        {
            return Poll::Ready(Ok(Some(Err(reason))));
        }
        if !self.may_read {
            return Poll::Pending;
        }
        let mut space = Vec::<u8>::with_capacity(READ_BYTES);
        for _ in 0..READS_PER_TURN {
            if self.session.sender.outbox.len() >= MAX_UNSENT_BYTES || self.session.is_behind() {
                break;
            }
            let mut buffer = ReadBuf::uninit(space.spare_capacity_mut());
            let socket = &mut Context::from_waker(&self.socket_waker);
            if Pin::new(&mut *self.io)
                .poll_read(socket, &mut buffer)?
                .is_pending()
            {
                self.may_read = false;
                break;
            }
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(None));
            }
            self.liveness.iter_mut().for_each(Liveness::hear);
            if let Err(reason) = self.session.receive(buffer.filled()) {
                return Poll::Ready(Ok(Some(Err(reason))));
            }
        }
        Poll::Pending
    }

    /// Lets the rows that waited for room fill the next write, and then polls those that were woken.
    fn send(&mut self) {
        for _ in 0..self.session.sender.waiting.len() {
            if !self.session.sender.has_room() {
                break;
            }
            let id = self.session.sender.waiting.pop_front();
            self.send_on(id.expect("they were counted"), Cue::RoomToSend);
        }
        let mut began = None;
        for polls in 0..POLLS_PER_TURN {
            // Most turns poll one row, and read no clock.
            if polls > 0 && began.get_or_insert_with(Instant::now).elapsed() >= LONGEST_TURN {
                break;
            }
            match has_budget_remaining().then(|| self.next_row()) {
                Some(Some((id, cue))) => self.send_on(id, cue),
                _ => break,
            }
        }
    }

    fn next_row(&mut self) -> Option<(u32, Cue)> {
        let unsent = &mut self.session.sender.unsent;
        match unsent.can_resume() {
            true => Some((unsent.deferred.pop_front()?, Cue::RoomToProduce)),
            false => Some((self.session.next_woken()?, Cue::Woken)),
        }
    }

    fn send_on(&mut self, id: u32, cue: Cue) {
        let Session {
            streams,
            sender,
            peer,
            ..
        } = &mut self.session;
        let Some(stream) = streams.get_mut(&id) else {
            return;
        };
        stream.is_waiting &= cue != Cue::RoomToSend;
        stream.is_deferred &= cue != Cue::RoomToProduce;
        let pause = stream.send(id, sender, cue == Cue::RoomToProduce);
        let wishes = peer.connection.take_wishes();
        stream.wishes = Wishes {
            cancel_at: stream.wishes.cancel_at.or(wishes.cancel_at),
            ..wishes
        };
        for deadline in [wishes.deadline, wishes.cancel_at].into_iter().flatten() {
            self.earliest = Some(
                self.earliest
                    .map_or(deadline, |earliest| earliest.min(deadline)),
            );
        }
        match pause {
            Pause::NoRoom | Pause::Deferred => {
                let (queue, is_queued) = match pause {
                    Pause::NoRoom => (&mut sender.waiting, &mut stream.is_waiting),
                    _ => (&mut sender.unsent.deferred, &mut stream.is_deferred),
                };
                if !std::mem::replace(is_queued, true) {
                    queue.push_back(id);
                }
                // A client that gives no room could otherwise open and cancel streams without end.
                if queue.len() > 2 * streams.len() {
                    queue.retain(|id| streams.contains_key(id));
                }
            }
            Pause::Idle => {}
            Pause::Finished if stream.upload.is_none() => drop(streams.remove(&id)),
            // The rest of the request is of no use.
            Pause::Finished => self.session.reset(id, Reason::NO_ERROR),
            Pause::Failed(reason) => self.session.reset(id, reason),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn streams_that_are_cancelled_while_they_wait_for_room_leave_the_queue() {
    use self::frame::{END_HEADERS, END_STREAM, HEADERS, RST_STREAM, SETTINGS};

    let (mut client, server) = tokio::io::duplex(1 << 20);
    // The first answer uses up the connection's window, which the client never widens.
    let large = |_| Box::pin(async { Ok(http::Response::new(vec![0u8; 100_000].into())) }) as _;
    let peer = Peer::detached(crate::Caller::anonymous());
    let mut driver = Driver::new(Box::new(server), peer, Box::new(large), &Limits::OWN);
    let mut waiting_after = async |kind, flags, stream: u32, payload: &[u8]| {
        let head = [0, 0, payload.len() as u8, kind, flags];
        let frame = [&head[..], &stream.to_be_bytes(), payload].concat();
        client.write_all(&frame).await.unwrap();
        let serving = timeout(Duration::from_millis(1), poll_fn(|cx| driver.poll(cx)));
        assert!(serving.await.is_err(), "the connection has ended");
        driver.session.sender.waiting.len()
    };
    waiting_after(SETTINGS, 0, 0, &[]).await;
    for stream in (1..200).step_by(2) {
        let get = b"\x82\x86\x84\x01\x01x";
        let waiting = waiting_after(HEADERS, END_HEADERS | END_STREAM, stream, get).await;
        assert!(
            waiting <= 2 && (waiting > 0 || stream == 1),
            "{waiting} wait"
        );
        waiting_after(
            RST_STREAM,
            0,
            stream,
            &u32::from(Reason::CANCEL).to_be_bytes(),
        )
        .await;
    }
}
