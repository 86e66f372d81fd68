//! Random joins, writes and trims, with every slice held against a model.

use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    /// Pods by number, each given a node, broken or deleted, and the size of their padding.
    Write(Vec<(usize, u8)>, usize),
    /// On one of two streams: which slice, what of its state, and how far back its past goes.
    Join(usize, usize, State, Option<i64>),
    Leave(usize, usize),
    Trim(i64),
    Read(usize),
}

fn slice_number(number: usize) -> Slice {
    let half = |by_namespace, hashes| {
        pods_in(Part::Shard(Shard {
            by_namespace,
            hashes: vec![hashes],
        }))
    };
    match number {
        0..3 => owner(&format!("n{number}")),
        3 => Slice {
            keys: range("/registry/pods/space-1/").keys,
            ..owner("n1")
        },
        4 => half(false, 0..=0x07f8_0000_0000_0000),
        5 => half(true, 0..=0x8000_0000_0000_0000),
        6 => range(PODS),
        7 => range("/registry/pods/space-2/"),
        _ => key(&pod_key(number)),
    }
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let state = prop::sample::select(vec![State::Wanted, State::Wanted, State::Unneeded]);
    let pods = prop::collection::btree_map(0..16usize, 0..12u8, 1..6).prop_map(Vec::from_iter);
    let padding = prop::sample::select(vec![0, 0, 0, 20_000, 300_000]);
    let step = prop_oneof![
        6 => (pods, padding).prop_map(|(pods, padding)| Step::Write(pods, padding)),
        3 => (0..2usize, 0..11usize, state, prop::option::of(-1..12i64))
            .prop_map(|(stream, slice, state, age)| Step::Join(stream, slice, state, age)),
        1 => (0..2usize, 0..8usize).prop_map(|(stream, nth)| Step::Leave(stream, nth)),
        1 => (0..6i64).prop_map(Step::Trim),
        3 => (0..2usize).prop_map(Step::Read),
    ];
    prop::collection::vec(step, 1..70)
}

/// What a holder has been told of one join.
struct Told {
    join: Join,
    cut: Option<(Revision, Revision)>,
    state: Vec<Version>,
    past: Vec<Change<Version>>,
    is_complete: bool,
    /// Its events since the cut, each with whether the slice was complete when it came.
    later: Vec<(Change<Version>, bool)>,
}

/// Checks every update of one stream against all that was ever written.
struct Checker {
    holder: Holder,
    through: Revision,
    told: BTreeMap<u64, Told>,
    last_event: Option<usize>,
}

impl Checker {
    async fn read(&mut self, written: &[Change<Version>], floor: Revision) {
        for update in self.holder.next().await.unwrap() {
            match update {
                Update::Changes { events, through } => {
                    assert!(through >= self.through);
                    for event in events {
                        assert!(event.record.mod_revision > self.through);
                        let place = written.iter().position(|it| it.record == event.record);
                        assert!(place > std::mem::replace(&mut self.last_event, place));
                        let truth = &written[place.unwrap()];
                        assert!(event.previous.is_none() || event.previous == truth.previous);
                        for told in self.told.values_mut().filter(|told| told.cut.is_some()) {
                            if concerns(&told.join.slice, truth) {
                                told.later.push((event.clone(), told.is_complete));
                            }
                        }
                    }
                    self.through = through;
                }
                Update::Joined {
                    at,
                    quiet_from,
                    is_resume_point,
                    piece,
                } => {
                    assert_eq!(at, self.through);
                    if let Some(told) = self.told.get_mut(&piece.id) {
                        assert!(told.cut.replace((at, quiet_from)).is_none());
                        let last = (written.iter())
                            .filter(|it| it.record.mod_revision == quiet_from)
                            .filter(|it| concerns(&told.join.slice, it));
                        assert!(!is_resume_point || last.count() <= 1);
                    }
                    self.add(piece);
                }
                Update::More(piece) => self.add(piece),
                Update::Refused(id, why) => match (self.told.remove(&id), why) {
                    (Some(told), Refusal::TooOld(from)) => {
                        assert!(told.join.after.unwrap() < from && from <= floor);
                    }
                    (_, Refusal::NotYet) | (None, _) => {}
                    (_, why) => panic!("refused with {why:?}"),
                },
            }
        }
    }

    fn add(&mut self, piece: Piece<Version>) {
        if let Some(told) = self.told.get_mut(&piece.id) {
            assert!(told.cut.is_some() && !told.is_complete);
            told.state.extend(piece.state);
            told.past.extend(piece.past);
            told.is_complete = piece.is_last;
        }
    }

    fn check(&self, told: &Told, written: &[Change<Version>]) {
        let (Some((at, quiet_from)), slice) = (told.cut, &told.join.slice) else {
            return;
        };
        let between = |after, through| {
            let is_between = move |it: &&Change<Version>| {
                after < it.record.mod_revision && it.record.mod_revision <= through
            };
            Vec::from_iter(
                written
                    .iter()
                    .filter(is_between)
                    .filter(|it| concerns(slice, it)),
            )
        };
        let later = between(at, self.through);
        assert!(later.len() <= told.later.len(), "an event was lost");
        for (truth, (sent, was_complete)) in later.iter().zip(&told.later) {
            assert_eq!(sent.record, truth.record);
            let is_held = told.join.state == State::Wanted
                && *was_complete
                && truth.previous.as_ref().is_some_and(|old| is_in(slice, old));
            assert!(is_held || sent.previous == truth.previous);
        }
        if told.is_complete {
            assert!(quiet_from <= told.join.after.unwrap_or(at).min(at));
            assert!(told.past.iter().eq(between(quiet_from, at)), "the past");
            let earlier = written.iter().filter(|it| it.record.mod_revision <= at);
            let state =
                Objects::from_iter(earlier.map(|it| (it.record.key.clone(), it.record.clone())));
            let is_sent = |it: &&Version| told.join.state == State::Wanted && is_in(slice, it);
            assert!(
                told.state.iter().eq(state.values().filter(is_sent)),
                "the state"
            );
        }
    }
}

async fn play(steps: Vec<Step>) {
    let (mut server, mut written, mut checkers) = (Server::at(20), Vec::new(), Vec::new());
    server.backend.reached_back.cancel();
    for _ in 0..2 {
        checkers.push(Checker {
            holder: server.follow().await,
            through: Revision(0),
            told: BTreeMap::new(),
            last_event: None,
        });
    }
    for (id, step) in (0..).zip(steps) {
        let floor = server.history.draft().floor;
        match step {
            Step::Write(pods, padding) => {
                let change = |(number, fate): (usize, u8)| {
                    let value = match fate {
                        0..8 => Some(pod(number, &format!("n{}", fate % 3), padding)),
                        8 => Some(pod(number, "", padding)),
                        9 => Some("broken".into()),
                        _ => None,
                    };
                    (pod_key(number), value)
                };
                written.extend(server.write(&Vec::from_iter(pods.into_iter().map(change))));
            }
            Step::Join(stream, slice, state, age) => {
                let after = age.map(|age| server.revision().0 - age);
                let join = Join {
                    state,
                    ..join(id, slice_number(slice), after)
                };
                let checker = &mut checkers[stream];
                checker.holder.ask(Revision(0), vec![join.clone()], vec![]);
                let told = Told {
                    join,
                    cut: None,
                    state: Vec::new(),
                    past: Vec::new(),
                    is_complete: false,
                    later: Vec::new(),
                };
                checker.told.insert(id, told);
            }
            Step::Leave(stream, nth) => {
                let checker = &mut checkers[stream];
                if let Some(&id) = checker.told.keys().nth(nth) {
                    checker.check(&checker.told[&id], &written);
                    checker.told.remove(&id);
                    checker.holder.ask(Revision(0), vec![], vec![id]);
                }
            }
            Step::Trim(age) => {
                // A source that falls behind the window starts over, which is tested apart.
                sleep(Duration::from_millis(200)).await;
                server.trim(server.revision() - age);
            }
            Step::Read(stream) => checkers[stream].read(&written, floor).await,
        }
    }
    for mut checker in checkers {
        checker.holder.ask(server.revision(), vec![], vec![]);
        while checker.through < server.revision() || checker.told.values().any(|it| !it.is_complete)
        {
            checker.read(&written, server.history.draft().floor).await;
        }
        (checker.told.values()).for_each(|told| checker.check(told, &written));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_slice_is_a_complete_history(steps in steps()) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(play(steps));
    }
}
