//! Has the full caches' copies give way while edges join their slices in crowds.
//!
//! A full cache holds its copy back for its own clients, but cannot see those of the edges. Three
//! copies are more bytes than all the slices of a fleet, and only controllers wait for them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// So many joins in one turn show a crowd. The lanes of a full cache never ask for as many.
const CROWD: usize = 128;
const LULL: Duration = Duration::from_millis(100);
/// Well within the silence after which a cache would ask another member.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
/// Copies give way for no longer, until there has been a [`CALM`].
const LONGEST_STORM: Duration = Duration::from_secs(10);
const CALM: Duration = Duration::from_secs(5);

/// When the latest storm began, and when it last showed.
#[derive(Default)]
pub struct JoinStorm(Mutex<Option<(Instant, Instant)>>);

impl JoinStorm {
    pub fn note_turn(&self, joins: usize) {
        if joins >= CROWD {
            let (mut storm, now) = (self.0.lock(), Instant::now());
            let ongoing = storm.filter(|(_, showed)| now - *showed < CALM);
            *storm = Some((ongoing.map_or(now, |(began, _)| began), now));
        }
    }

    /// Call before each block of a copy.
    pub async fn give_way(&self) {
        let is_raging = |(began, showed): (Instant, Instant)| {
            began.elapsed() < LONGEST_STORM && showed.elapsed() < LULL
        };
        let arrived = Instant::now();
        while arrived.elapsed() < LONGEST_PAUSE && self.0.lock().is_some_and(is_raging) {
            sleep(LULL / 4).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_pauses_only_for_crowds_and_not_for_an_endless_one() {
    let storm = JoinStorm::default();
    let pause_beside = async |joins| {
        let began = Instant::now();
        let joining = async {
            loop {
                storm.note_turn(joins);
                sleep(LULL / 2).await;
            }
        };
        tokio::select! {
            biased;
            () = joining => unreachable!(),
            () = storm.give_way() => began.elapsed(),
        }
    };
    assert_eq!(pause_beside(CROWD - 1).await, Duration::ZERO);
    let began = Instant::now();
    while began.elapsed() < LONGEST_STORM {
        assert_eq!(pause_beside(CROWD).await, LONGEST_PAUSE);
    }
    assert_eq!(pause_beside(CROWD).await, Duration::ZERO);
    sleep(CALM).await;
    assert_eq!(pause_beside(CROWD).await, LONGEST_PAUSE);
}
