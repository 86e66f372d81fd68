//! Decides whether a resume fetches the past of its own slice, or shares the past of all keys.
//!
//! A slice's past is small, but each costs the cache and the store a request and a history of its
//! own. The past of all keys costs the same however many read it. So resumes take slices until so many
//! have come that the whole past is the cheaper. journal/shared-past.md has the figures.

use tidemark_history::Revision;

use crate::upstream::PastSizes;

/// How much of the shared past each resume pays for. It is a little less than a slice costs, so that a
/// small storm does not end by waiting for a past that hardly anybody is left to read.
const BYTES_PER_RESUME: usize = 8 << 10;
/// A longer past would keep its readers waiting, and every cache fetches it from the same members.
const MAX_BYTES: usize = 192 << 20;

/// What one window has seen of the resumes from before its start.
#[derive(Default)]
pub struct PastSharing {
    sizes: Option<PastSizes>,
    max_bytes: usize,
    resumes: usize,
}

impl PastSharing {
    /// Takes the store's measurement. Without one, nothing is shared.
    pub fn learn(&mut self, sizes: Option<PastSizes>, window_limit: usize) {
        (self.sizes, self.max_bytes) = (sizes, MAX_BYTES.min(window_limit / 4));
    }

    /// Counts a resume that needs the events after `revision`, and says whether it should share them.
    pub fn admit(&mut self, revision: Revision) -> bool {
        let is_shared = self.is_shared(revision);
        self.resumes += 1;
        is_shared
    }

    /// Whether the resumes so far have paid for all keys' events after `revision`.
    pub fn is_shared(&self, revision: Revision) -> bool {
        let paid = self.max_bytes.min(self.resumes * BYTES_PER_RESUME);
        let bytes = (self.sizes.as_ref()).and_then(|sizes| sizes.sent_bytes_after(revision));
        bytes.is_some_and(|bytes| bytes <= paid)
    }
}

#[test]
fn a_past_is_shared_once_enough_have_resumed_and_never_if_it_is_long_or_unknown() {
    use tidemark_proto::tidemark::v1::MeasurePastResponse;
    use tidemark_proto::tidemark::v1::measure_past_response::Mark;

    let mark = |(after, sent_bytes)| Mark {
        after,
        bytes: 0,
        sent_bytes,
    };
    let slices_before_sharing = |revision, window_limit| {
        let mut sharing = PastSharing::default();
        let sizes = PastSizes(MeasurePastResponse {
            marks: [(9000, 1 << 20), (5000, 64 << 20), (1000, 1 << 30)]
                .map(mark)
                .into(),
            ..Default::default()
        });
        sharing.learn(Some(sizes), window_limit);
        (0..100_000).position(|_| sharing.admit(Revision(revision)))
    };
    let by_default =
        [9000, 8999, 4999, 999].map(|revision| slices_before_sharing(revision, 1 << 30));
    assert_eq!(by_default, [Some(128), Some(8192), None, None]);
    assert_eq!(slices_before_sharing(8999, 64 << 20), None);
}
