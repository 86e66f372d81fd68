//! What a source sends to its holder.

use tidemark_history::{Revision, Value};
use tidemark_proto::tidemark::v1::slice_answer::Kind;
use tidemark_proto::tidemark::v1::{SliceAnswer, SliceUpdate};

use super::SliceId;
use tidemark_kv::block::{Entry, Malformed};
use tidemark_kv::packed;

/// One step of the stream. `R` is a version of a key, in the form that its reader keeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update<R> {
    /// The next events of all joined slices, each once and in the store's order. An event concerns
    /// a slice if its new version or the one that it replaced is in it.
    Changes {
        /// Those above `through` begin a large revision, which the next changes go on with.
        events: Vec<Change<R>>,
        /// The stream's position. Every event up to here has been sent.
        through: Revision,
    },
    /// A slice is cut at the stream's position. Its later events are among the changes from now on,
    /// even while pieces are still to come. It never comes inside a revision.
    Joined {
        /// The stream's position, at which the state is exact and the past ends.
        at: Revision,
        /// Nothing has happened to the slice after this revision except its past. It is at most
        /// `at`, and at most the join's `after`.
        quiet_from: Revision,
        /// Whether that revision is known to hold at most one event of the slice.
        is_resume_point: bool,
        /// The first piece, which is the only one of a small slice.
        piece: Piece<R>,
    },
    /// A further piece of a slice, still as of the revision at which it was cut.
    More(Piece<R>),
    /// The join came to nothing, and need not be left.
    Refused(SliceId, Refusal),
}

/// The next part of a slice's state and past.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece<R> {
    /// The join's.
    pub id: SliceId,
    /// In key order, across all pieces.
    pub state: Vec<R>,
    /// In the store's order, across all pieces. Each has the version that it replaced, if any.
    pub past: Vec<Change<R>>,
    /// Whether the state and the past are now complete.
    pub is_last: bool,
}

/// One key's change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change<R> {
    /// The new version, or a tombstone.
    pub record: R,
    /// The version that it replaced. It is left out only if the key was created, or if every slice
    /// that the event concerns has that version in its complete state.
    pub previous: Option<R>,
}

/// Why a join came to nothing, and so what to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It holds more than the join allowed. Serve it from a whole copy.
    TooLarge,
    /// Some of its past is gone. Join again with an `after` of at least this.
    TooOld(Revision),
    /// The source is building its index, or is full. Join again shortly, here or elsewhere.
    NotYet,
    /// The source lacks these keys, or has no index with this definition. Join without the filter,
    /// or serve it from a whole copy.
    NotHere,
    /// The holder may not read these keys.
    Forbidden,
}

/// Reads one message. `admit` is given each version, and its value in the form to keep.
/// Messages do not depend on each other, so several can be read at once. The caller checks the
/// history that the header names.
pub fn read_update<R>(
    message: &SliceUpdate,
    admit: impl FnMut(Entry<'_>, Value) -> R,
) -> Result<Vec<Update<R>>, Malformed> {
    let position = Revision(message.header.ok_or(Malformed::Miscounted)?.revision);
    let raw_length = message.raw_length as usize;
    let versions = packed::read_compressed(&message.payload, raw_length, admit)?;
    let mut unread = Unread {
        versions: versions.into_iter(),
        has_previous: message.has_previous.iter(),
    };
    let updates = if message.answers.is_empty() {
        vec![Update::Changes {
            events: unread.events(message.has_previous.len())?,
            through: position,
        }]
    } else {
        let answers = message.answers.iter();
        (answers.map(|answer| unread.answer(answer, position))).collect::<Result<_, _>>()?
    };
    match unread.versions.len() + unread.has_previous.len() {
        0 => Ok(updates),
        _ => Err(Malformed::Miscounted),
    }
}

struct Unread<'a, R> {
    versions: std::vec::IntoIter<R>,
    has_previous: std::slice::Iter<'a, u8>,
}

impl<R> Unread<'_, R> {
    fn version(&mut self) -> Result<R, Malformed> {
        self.versions.next().ok_or(Malformed::Miscounted)
    }

    fn events(&mut self, count: usize) -> Result<Vec<Change<R>>, Malformed> {
        let event = |_| {
            let has_previous = *self.has_previous.next().ok_or(Malformed::Miscounted)? != 0;
            Ok(Change {
                record: self.version()?,
                previous: has_previous.then(|| self.version()).transpose()?,
            })
        };
        (0..count).map(event).collect()
    }

    fn answer(&mut self, answer: &SliceAnswer, at: Revision) -> Result<Update<R>, Malformed> {
        let state = (0..answer.records).map(|_| self.version());
        let piece = Piece {
            id: answer.id,
            state: state.collect::<Result<_, _>>()?,
            past: self.events(answer.events as usize)?,
            is_last: !answer.has_more,
        };
        let quiet_from = Revision(answer.quiet_from);
        let refused = |why| Update::Refused(answer.id, why);
        Ok(match Kind::try_from(answer.kind) {
            Ok(Kind::Joined) => Update::Joined {
                at,
                quiet_from,
                is_resume_point: answer.is_resume_point,
                piece,
            },
            Ok(Kind::More) => Update::More(piece),
            Ok(Kind::TooLarge) => refused(Refusal::TooLarge),
            Ok(Kind::TooOld) => refused(Refusal::TooOld(quiet_from)),
            Ok(Kind::NotYet) => refused(Refusal::NotYet),
            Ok(Kind::Forbidden) => refused(Refusal::Forbidden),
            // A later version may refuse for further reasons.
            Ok(Kind::NotHere) | Err(_) => refused(Refusal::NotHere),
        })
    }
}

/// Gathers one message: either changes, or answers to joins.
#[derive(Default)]
pub struct UpdateWriter<'a> {
    entries: Vec<Entry<'a>>,
    has_previous: Vec<u8>,
    answers: Vec<SliceAnswer>,
}

impl<'a> UpdateWriter<'a> {
    /// Adds the next event.
    pub fn change(&mut self, change: Change<Entry<'a>>) {
        self.has_previous.push(change.previous.is_some().into());
        self.entries.push(change.record);
        self.entries.extend(change.previous);
    }

    /// Adds a slice's first piece.
    pub fn joined(&mut self, quiet_from: Revision, is_resume_point: bool, piece: Piece<Entry<'a>>) {
        let answer = SliceAnswer {
            kind: Kind::Joined.into(),
            quiet_from: quiet_from.0,
            is_resume_point,
            ..SliceAnswer::default()
        };
        self.piece(answer, piece);
    }

    /// Adds a further piece.
    pub fn more(&mut self, piece: Piece<Entry<'a>>) {
        let answer = SliceAnswer {
            kind: Kind::More.into(),
            ..SliceAnswer::default()
        };
        self.piece(answer, piece);
    }

    /// Adds a refusal.
    pub fn refused(&mut self, id: SliceId, why: Refusal) {
        let (kind, quiet_from) = match why {
            Refusal::TooLarge => (Kind::TooLarge, 0),
            Refusal::TooOld(floor) => (Kind::TooOld, floor.0),
            Refusal::NotYet => (Kind::NotYet, 0),
            Refusal::NotHere => (Kind::NotHere, 0),
            Refusal::Forbidden => (Kind::Forbidden, 0),
        };
        self.answers.push(SliceAnswer {
            id,
            kind: kind.into(),
            quiet_from,
            ..SliceAnswer::default()
        });
    }

    fn piece(&mut self, answer: SliceAnswer, piece: Piece<Entry<'a>>) {
        self.answers.push(SliceAnswer {
            id: piece.id,
            records: piece.state.len() as u32,
            events: piece.past.len() as u32,
            has_more: !piece.is_last,
            ..answer
        });
        self.entries.extend(piece.state);
        piece.past.into_iter().for_each(|event| self.change(event));
    }

    /// The message, still without its header and payload, and the entries that the payload is to
    /// hold. Their frame may be one that another stream has already paid for.
    pub fn finish(self) -> (SliceUpdate, Vec<Entry<'a>>) {
        let message = SliceUpdate {
            has_previous: self.has_previous.into(),
            answers: self.answers,
            ..SliceUpdate::default()
        };
        (message, self.entries)
    }
}
