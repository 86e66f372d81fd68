use super::*;

const ORIGIN: Reader = Reader {
    peer: None,
    number: 0,
};
const TICK: Duration = Duration::from_millis(50);

/// `"b..d"`, or `"b.."` with no upper bound.
fn range(text: &'static str) -> KeyRange {
    let (start, end) = text.split_once("..").unwrap();
    KeyRange {
        start: start.into(),
        end: (!end.is_empty()).then(|| end.into()),
    }
}

/// The parts `a..d`, `d..g` and `g..`, at a cache of rank 5.
fn three_parts() -> Ledger {
    let mut ledger = Ledger::new(range("a.."));
    ledger.take_place(5, 0.0);
    ledger.cut(&["d".into(), "g".into()]);
    ledger
}

fn claim(ledger: &mut Ledger, reader: Reader) -> Option<KeyRange> {
    ledger.claim(reader, |_| true)
}

fn wait(ledger: &mut Ledger, millis: u32) {
    (0..millis / 50).for_each(|_| ledger.tick(TICK));
}

#[test]
fn each_key_is_kept_once_however_the_pieces_overlap() {
    let mut ledger = Ledger::new(range("a.."));
    assert_eq!(ledger.receive(&range("c..e")), [range("c..e")]);
    ledger.cut(&["d".into(), "g".into()]);
    assert_eq!(
        ledger.receive(&range("b..h")),
        ["b..c", "e..g", "g..h"].map(range)
    );
    assert_eq!(ledger.receive(&range("c..f")), []);
    assert_eq!(ledger.receive(&range("k..m")), [range("k..m")]);
    assert!(!ledger.is_complete());
    assert_eq!(
        ledger.receive(&range("a..")),
        ["a..b", "h..k", "m.."].map(range)
    );
    assert!(ledger.is_complete());
}

#[test]
fn the_origin_is_asked_only_for_what_nobody_reads_or_has_promised() {
    let mut ledger = three_parts();
    ledger.note_promises(9, vec![range("a..e"), range("f..g")]);
    let claims = [0, 1, 2].map(|number| claim(&mut ledger, Reader { number, ..ORIGIN }));
    assert_eq!(claims, [Some(range("e..f")), Some(range("g..")), None]);
    ledger.forget_peer(9);
    assert_eq!(
        claim(
            &mut ledger,
            Reader {
                number: 2,
                ..ORIGIN
            }
        ),
        Some(range("a..d"))
    );
}

#[test]
fn of_two_caches_that_read_the_same_part_the_one_of_lower_rank_goes_on() {
    for (rival, rest) in [(4, None), (6, Some(range("b..d")))] {
        let mut ledger = three_parts();
        assert_eq!(claim(&mut ledger, ORIGIN), Some(range("a..d")));
        ledger.receive(&range("a..b"));
        ledger.note_promises(rival, vec![range("a..d")]);
        assert_eq!(ledger.rest_of_claim(ORIGIN), rest);
    }
}

#[test]
fn a_promise_holds_while_its_peer_delivers_and_is_taken_over_once_it_trickles() {
    let mut ledger = three_parts();
    ledger.note_page_from_origin(1_000_000, Duration::from_millis(100));
    ledger.note_promises(4, vec![range("a..")]);
    let after_seconds = |ledger: &mut Ledger, bytes_each_tick| {
        for _ in 0..60 {
            ledger.tick(TICK);
            ledger.note_delivery(4, bytes_each_tick);
        }
        claim(ledger, ORIGIN)
    };
    assert_eq!(after_seconds(&mut ledger, 300_000), None);
    assert_eq!(after_seconds(&mut ledger, 30_000), Some(range("a..d")));
    assert_eq!(ledger.rest_of_claim(ORIGIN), Some(range("a..d")));
    assert_eq!(after_seconds(&mut ledger, 1_000_000), None);
}

#[test]
fn a_peer_that_owes_nothing_is_never_slow() {
    let mut ledger = three_parts();
    ledger.receive(&range("a..d"));
    ledger.note_promises(4, vec![range("a..d")]);
    wait(&mut ledger, 5000);
    ledger.note_promises(4, vec![range("a..")]);
    assert_eq!(claim(&mut ledger, ORIGIN), None);
}

#[test]
fn a_whole_peer_sends_the_keys_on_which_the_origin_has_stalled() {
    let mut ledger = three_parts();
    assert_eq!(claim(&mut ledger, ORIGIN), Some(range("a..d")));
    ledger.receive(&range("d.."));
    ledger.note_whole_peer(9);
    wait(&mut ledger, 5000);
    let scan = |number| Reader {
        peer: Some(9),
        number,
    };
    assert_eq!(claim(&mut ledger, scan(0)), Some(range("a..d")));
    assert_eq!(claim(&mut ledger, scan(1)), None);
}

#[test]
fn a_whole_peer_spares_the_origin_until_it_stalls() {
    let mut ledger = three_parts();
    assert!(claim(&mut ledger, ORIGIN).is_some());
    ledger.note_whole_peer(9);
    assert_eq!(ledger.rest_of_claim(ORIGIN), None);
    let scans = [0, 1, 2].map(|number| Reader {
        peer: Some(9),
        number,
    });
    assert!(scans.iter().all(|it| claim(&mut ledger, *it).is_some()));
    assert_eq!(ledger.own_claims().count(), 0);
    wait(&mut ledger, 700);
    assert_eq!(claim(&mut ledger, ORIGIN), None);
    wait(&mut ledger, 50);
    assert_eq!(claim(&mut ledger, ORIGIN), Some(range("a..d")));
}

#[test]
fn caches_that_start_together_divide_the_requests_to_the_origin_among_them() {
    for (peers, requests) in [(0, 12), (2, 4), (5, 2), (20, 2)] {
        let mut ledger = Ledger::new(range("a.."));
        ledger.cut(&Vec::from_iter(
            (b'b'..=b'z').map(|it| Bytes::from(vec![it])),
        ));
        (1..=peers).for_each(|rank| ledger.note_promises(rank, Vec::new()));
        let claims = (0..25).filter_map(|number| claim(&mut ledger, Reader { number, ..ORIGIN }));
        assert_eq!(claims.count(), STREAMS_PER_REQUEST * requests);
        assert_eq!(
            (0..25).filter(|_| ledger.begin_request(99)).count(),
            requests
        );
        ledger.end_request();
        assert!(!ledger.begin_request(1) && ledger.begin_request(99));
    }
}

#[test]
fn caches_that_have_yet_to_answer_count_as_readers_and_may_hold_the_origin_back() {
    let mut ledger = three_parts();
    ledger.expect_peers(5);
    ledger.hold_origin(true);
    assert_eq!(claim(&mut ledger, ORIGIN), None);
    ledger.hold_origin(false);
    assert!(claim(&mut ledger, ORIGIN).is_some());
    assert_eq!((0..25).filter(|_| ledger.begin_request(99)).count(), 2);
}

#[test]
fn the_last_keys_are_taken_over_from_a_straggler_but_not_from_most_peers() {
    for (second_owes, taken_over) in [("a..b", Some(range("g.."))), ("g..h", None)] {
        let mut ledger = three_parts();
        ledger.note_page_from_origin(1_000_000, Duration::from_millis(100));
        ledger.receive(&range("a..g"));
        ledger.note_promises(3, vec![range("g..")]);
        ledger.note_promises(4, vec![range(second_owes)]);
        wait(&mut ledger, 150);
        assert_eq!(claim(&mut ledger, ORIGIN), None);
        wait(&mut ledger, 50);
        assert_eq!(claim(&mut ledger, ORIGIN), taken_over);
    }
}
