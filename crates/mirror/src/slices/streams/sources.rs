//! Which members are worth asking for slices. It reads no clock.

use tokio::time::Instant;

use crate::slices::Refusal;
use crate::timing::DECLINE_MEMORY;

/// Why a member's stream came to nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Decline {
    #[error("it does not answer")]
    Unreachable,
    #[error("it cannot cut slices yet")]
    NotYet,
    #[error("it serves no slices, as etcd and older versions of Tidemark do not")]
    Never,
}

/// Each member's latest decline, by its position.
pub struct Sources(Vec<Option<(Decline, Instant)>>);

impl Decline {
    pub fn of(failure: &anyhow::Error) -> Self {
        let code = failure.downcast_ref().map(tonic::Status::code);
        match failure.downcast_ref() {
            Some(decline) => *decline,
            None if code == Some(tonic::Code::FailedPrecondition) => Self::NotYet,
            // Over TLS, etcd accepts a streaming call that it lacks, and refuses it in the trailers.
            None if code == Some(tonic::Code::Unimplemented) => Self::Never,
            None => Self::Unreachable,
        }
    }
}

impl Sources {
    pub fn new(members: usize) -> Self {
        Self(vec![None; members])
    }

    pub fn note(&mut self, member: usize, decline: Decline, now: Instant) {
        self.0[member] = Some((decline, now));
    }

    /// Notes that `member` has served a slice.
    pub fn forgive(&mut self, member: usize) {
        self.0[member] = None;
    }

    /// The first member from position `from` on that has not declined lately. If all have, it says
    /// what to tell the readers, unless none could even be reached.
    pub fn choose(&self, from: usize, now: Instant) -> Result<usize, Refusal> {
        let declined = |member: usize| {
            let recent = self.0[member].filter(|(_, at)| now - *at < DECLINE_MEMORY);
            recent.map(|(decline, _)| decline)
        };
        let in_turn = || (from..from + self.0.len()).map(|turn| turn % self.0.len());
        let has = |decline| in_turn().any(|member| declined(member) == Some(decline));
        match in_turn().find(|&member| declined(member).is_none()) {
            Some(member) => Ok(member),
            None if has(Decline::NotYet) => Err(Refusal::NotYet),
            None if has(Decline::Never) => Err(Refusal::NeedsCopy),
            None => Ok(from % self.0.len()),
        }
    }
}

#[test]
fn readers_are_refused_only_while_every_member_that_answers_declines() {
    let (mut sources, now) = (Sources::new(3), Instant::now());
    let mut after = |member, decline| {
        sources.note(member, decline, now);
        sources.choose(1, now)
    };
    assert_eq!(after(1, Decline::Never), Ok(2));
    assert_eq!(after(2, Decline::Unreachable), Ok(0));
    assert_eq!(after(0, Decline::NotYet), Err(Refusal::NotYet));
    assert_eq!(after(0, Decline::Unreachable), Err(Refusal::NeedsCopy));
    assert_eq!(after(1, Decline::Unreachable), Ok(1));
    assert_eq!(after(1, Decline::NotYet), Err(Refusal::NotYet));
    assert_eq!(sources.choose(1, now + DECLINE_MEMORY), Ok(1));
}

/// That is how etcd refuses over TLS: it accepts the call first.
#[test]
fn a_stream_that_ends_as_unimplemented_shows_that_its_member_serves_no_slices() {
    let ending = tonic::Status::unimplemented("unknown service tidemark.v1.Slices");
    assert_eq!(Decline::of(&ending.into()), Decline::Never);
}
