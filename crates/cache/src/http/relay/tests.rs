//! Both ends of a relay, with a long path between them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use tidemark_net::{Caller, Peer, State};
use tokio::time::{sleep, sleep_until};

use super::window::BUDGET_BYTES;
use super::*;

const ONE_WAY: Duration = Duration::from_millis(50);
static CHUNK: [u8; 60_000] = [7; _];

struct Relay {
    chunks: BoxStream<'static, io::Result<Bytes>>,
    client: Connection,
    /// What the full cache has produced and the client has not taken.
    held: Arc<AtomicU64>,
}

/// Takes everything at once, and passes it on later.
fn delayed(body: Body) -> Body {
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let dated = (body.into_data_stream()).map(|frame| Ok((Instant::now() + ONE_WAY, frame)));
    tokio::spawn(dated.forward(sender));
    Body::from_stream(receiver.then(|(due, frame)| sleep_until(due).map(|()| frame)))
}

fn body_of(frames: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    Body::from_stream(frames.map(Ok::<_, Infallible>))
}

impl Relay {
    /// A watch that falls quiet after `count` chunks.
    fn open(budget: &Budget, count: usize) -> Self {
        let (client, held) = (
            Peer::detached(Caller::anonymous()).connection,
            Arc::<AtomicU64>::default(),
        );
        let (limit, mut limits) = watch::channel(FIRST_WINDOW_BYTES);
        let request = delayed(body_of(async_stream::stream! {
            while limits.changed().await.is_ok() {
                let word = limits.borrow().to_be_bytes();
                yield Bytes::copy_from_slice(&word);
            }
        }));
        let produced = held.clone();
        let state = stream::repeat_with(move || {
            produced.fetch_add(CHUNK.len() as u64, Relaxed);
            Bytes::from_static(&CHUNK)
        });
        let answer = body_of(state.take(count).chain(stream::pending()));
        let framed = send(answer, Limit::follow(request, client.clone()));
        let window = Window::new(
            budget.clone(),
            client.clone(),
            Default::default(),
            Instant::now(),
        );
        let chunks = receive(delayed(framed), window, limit).boxed();
        Self {
            chunks,
            client,
            held,
        }
    }

    /// Returns how many round trips that took.
    async fn read(&mut self, count: usize) -> u128 {
        let began = Instant::now();
        for _ in 0..count {
            assert!(self.chunks.next().await.unwrap().unwrap() == CHUNK[..]);
            self.held.fetch_sub(CHUNK.len() as u64, Relaxed);
        }
        began.elapsed().as_millis() / (2 * ONE_WAY).as_millis()
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_controller_gets_a_wide_window_and_gives_it_back_when_its_watch_is_quiet() {
    let budget = Budget::default();
    let mut relay = Relay::open(&budget, 3300);
    // The first window would need 800.
    assert!(relay.read(3300).await < 40);
    assert!(budget.lent_bytes() > 8 << 20);
    let quiet = tokio::time::timeout(Duration::from_secs(10), relay.chunks.next());
    assert!(quiet.await.is_err());
    assert_eq!(budget.lent_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_slower_than_its_path_keeps_the_first_window() {
    let mut relay = Relay::open(&Budget::default(), 1000);
    for _ in 0..200 {
        relay.read(1).await;
        sleep(2 * ONE_WAY).await;
        assert!(relay.held.load(Relaxed) <= FIRST_WINDOW_BYTES + 2 * CHUNK.len() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_stall_with_wide_windows_stay_within_the_budget_and_slow_nobody() {
    let (budget, mut stalled) = (Budget::default(), Vec::<Relay>::new());
    for _ in 0..40 {
        let mut relay = Relay::open(&budget, usize::MAX);
        let mut round_trips = 0;
        for _ in 0..33 {
            round_trips += relay.read(100).await;
            stalled.retain(|it| it.client.state() != State::Aborted);
        }
        assert!(round_trips < 40, "{round_trips}");
        stalled.push(relay);
        let outside_budget = FIRST_WINDOW_BYTES + 2 * CHUNK.len() as u64;
        let held = (stalled.iter()).map(|it| it.held.load(Relaxed).saturating_sub(outside_budget));
        assert!(held.sum::<u64>() <= BUDGET_BYTES);
    }
    drop(stalled);
    assert_eq!(budget.lent_bytes(), 0);
}

#[tokio::test]
async fn chunks_are_whole_however_frames_cut_them_and_one_that_is_cut_short_is_an_error() {
    let chunks = [3, 0, 5000, 1].map(|length| Bytes::from_iter((0..length).map(|at| at as u8)));
    let framed = send(
        body_of(stream::iter(chunks.clone())),
        Limit(watch::channel(u64::MAX).1),
    );
    let framed = axum::body::to_bytes(framed, usize::MAX).await.unwrap();
    let read = async |bytes: &[u8], frame_bytes| {
        let frames = Vec::from_iter(bytes.chunks(frame_bytes).map(Bytes::copy_from_slice));
        let read = chunks_in(body_of(stream::iter(frames))).map(|it| Ok(it?.bytes));
        io::Result::<Vec<_>>::from_iter(read.collect::<Vec<_>>().await)
    };
    for frame_bytes in [1, 3, 4, 4096, 10_000] {
        assert_eq!(read(&framed, frame_bytes).await.unwrap(), chunks);
        for end in [2, 4, 15, 100, framed.len() - 1] {
            assert!(read(&framed[..end], frame_bytes).await.is_err());
        }
    }
    assert!(read(&[0x7f; 100], 10).await.is_err());
}
