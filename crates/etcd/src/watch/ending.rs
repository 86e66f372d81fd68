//! Why a watch stops.

use tidemark_history::Revision;
use tonic::Status;

/// Why a source has no more events.
pub enum Ending {
    /// Its next events are gone. A watch could start from this revision.
    TooOld(Revision),
    /// The whole stream must end, so that the client resumes on a new one.
    Stream(Status),
}
