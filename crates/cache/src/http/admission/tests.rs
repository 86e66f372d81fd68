//! Lanes under crowds, floods and greedy clients.

use futures::FutureExt;
use tidemark_net::Caller;

use super::*;

const HUGE: usize = 1 << 30;

fn transfer(name: &str) -> Arc<Transfer> {
    let peer = tidemark_net::Peer::detached(Caller::new(name, []));
    Transfer::new(Client::of(&peer, ""), peer.connection)
}

fn admit_all(admission: &Admission, transfer: &Arc<Transfer>) -> Vec<Permit> {
    std::iter::from_fn(|| admission.admit(transfer, HUGE, false).now_or_never()?.ok()).collect()
}

#[test]
fn one_client_cannot_fill_a_lane_and_a_full_lane_holds_up_no_smaller_answer() {
    let admission = Admission::default();
    let greedy = admit_all(&admission, &transfer("greedy"));
    let other = admit_all(&admission, &transfer("other"));
    assert_eq!((greedy.len(), other.len()), (24, 8));
    for bytes in [100, 1 << 20] {
        assert!(matches!(
            admission
                .admit(&transfer("greedy"), bytes, false)
                .now_or_never(),
            Some(Ok(_))
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_flooded_lane_is_slowed() {
    let (admission, client) = (Admission::default(), transfer("greedy"));
    let mut running = admit_all(&admission, &client);
    let began = Instant::now();
    running[0].pay(HUGE).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
    let mut waiting: Vec<_> = (0..65)
        .map(|_| Box::pin(admission.admit(&client, HUGE, false)))
        .collect();
    assert!(
        waiting
            .iter_mut()
            .all(|answer| answer.now_or_never().is_none())
    );
    running[0].pay(1_000_000_000).await;
    assert_eq!(began.elapsed().as_secs(), 2);
    drop(waiting);
    running[0].pay(1_000_000_000).await;
    assert_eq!(began.elapsed().as_secs(), 4, "the flood may come back");
    admission.tick(FLOOD_MEMORY);
    running[0].pay(1_000_000_000).await;
    assert_eq!(began.elapsed().as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_bulk_answer_gives_way_while_a_crowd_lasts_but_not_for_ever() {
    let (admission, client) = (Admission::default(), transfer("client"));
    let admit = |bytes| {
        admission
            .admit(&client, bytes, false)
            .now_or_never()
            .unwrap()
            .unwrap()
    };
    let crowd = || (0..CROWD).map(|_| admit(1000)).collect::<Vec<_>>();
    let (mut bulk, mut medium, first) = (admit(2_000_000_000), admit(1 << 20), crowd());
    let began = Instant::now();
    medium.pay(1).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
    tokio::join!(bulk.pay(1), async {
        tokio::time::sleep(Duration::from_millis(295)).await;
        drop(first);
    });
    assert_eq!(began.elapsed(), Duration::from_millis(300));
    let _endless = crowd();
    bulk.pay(1).await;
    bulk.pay(1).await;
    assert_eq!(began.elapsed(), Duration::from_secs(1));
}

#[tokio::test]
async fn answers_that_hold_large_pieces_fill_a_lane_sooner() {
    let (admission, client) = (Admission::default(), transfer("client"));
    let admit = || admission.admit(&client, HUGE, false).now_or_never();
    let mut first = admit().unwrap().unwrap();
    let half = LANES[BULK].open * HELD_BYTES_PER_ANSWER / 2;
    for (piece, has_room) in [(half, true), (half, false), (1, true), (2 * half, false)] {
        first.pay(piece).await;
        assert_eq!(admit().is_some(), has_room);
    }
    drop(first);
    assert!(admit().is_some());
}

#[test]
fn every_queue_refuses_at_once_when_full_and_keeps_room_for_another_client() {
    let (admission, greedy, other) = (Admission::default(), transfer("a"), transfer("b"));
    for (lane, limits) in admission.0.each.iter().zip(LANES) {
        let arrive =
            |transfer: &Arc<Transfer>| lane.lock().arrive(transfer.clone(), oneshot::channel().0);
        let taken = (0..10 * limits.waiting).filter(|_| arrive(&greedy).is_ok());
        assert_eq!(taken.count(), limits.running / 4 * 3 + limits.waiting);
        let taken = (0..10 * limits.running).filter(|_| arrive(&other).is_ok());
        assert_eq!(taken.count(), limits.running / 4 + limits.running);
    }
}

#[test]
fn a_crowd_that_waited_together_is_refused_a_few_at_a_time() {
    let (admission, client) = (Admission::default(), transfer("greedy"));
    let _running = admit_all(&admission, &client);
    let mut waiting: Vec<_> = (0..10 * QUEUE_TIMEOUT_SPREAD)
        .map(|_| Box::pin(admission.admit(&client, HUGE, false)))
        .collect();
    for now in 0..=QUEUE_TIMEOUT + QUEUE_TIMEOUT_SPREAD {
        admission.tick(now);
        let before = waiting.len();
        waiting.retain_mut(|answer| answer.now_or_never().is_none());
        assert_eq!(
            before - waiting.len(),
            if now > QUEUE_TIMEOUT { 10 } else { 0 }
        );
    }
}

#[test]
fn waiting_clients_take_turns_and_give_up_in_time() {
    let admission = Admission::default();
    let mut held: Vec<_> = ["a", "b"]
        .iter()
        .flat_map(|name| admit_all(&admission, &transfer(name)))
        .collect();
    let transfers = ["greedy", "greedy", "greedy", "modest"].map(transfer);
    let mut waiting = transfers
        .each_ref()
        .map(|transfer| Box::pin(admission.admit(transfer, HUGE, false)));
    assert!(
        waiting
            .iter_mut()
            .all(|answer| answer.now_or_never().is_none())
    );
    held.truncate(held.len() - 2);
    admission.tick(QUEUE_TIMEOUT + QUEUE_TIMEOUT_SPREAD);
    let outcomes = waiting.map(|answer| answer.now_or_never().unwrap());
    assert_eq!(
        outcomes.each_ref().map(Result::is_ok),
        [true, false, false, true]
    );
}

#[tokio::test(start_paused = true)]
async fn a_fleets_copies_hold_up_no_own_answer_and_wait_for_a_crowd_of_narrow_reads() {
    const COPY: usize = 6 << 20;
    let (admission, fleet) = (Admission::default(), transfer("fleet"));
    let mut copies =
        Vec::from_iter((0..2000).map(|_| Box::pin(admission.admit(&fleet, COPY, true))));
    let mut running = Vec::new();
    copies.retain_mut(|copy| {
        copy.now_or_never()
            .map(|it| running.push(it.unwrap()))
            .is_none()
    });
    tokio::task::yield_now().await;
    let own = admission.admit(&fleet, COPY, false).now_or_never();
    assert!(matches!(own, Some(Ok(_))));

    running.clear();
    let mut copy = copies[0].as_mut().await.unwrap();
    let crowd = || Vec::from_iter((0..AWAITED_CROWD).map(|_| admission.await_own()));
    let (first, began) = (crowd(), Instant::now());
    tokio::join!(copy.pay(1), async {
        tokio::time::sleep(Duration::from_millis(295)).await;
        drop(first);
    });
    assert_eq!(began.elapsed(), Duration::from_millis(300));
    let _endless = crowd();
    copy.pay(1).await;
    assert_eq!(began.elapsed(), MAX_COURTESY_OF_COPIES);
}
