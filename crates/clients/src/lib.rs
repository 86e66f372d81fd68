//! Who uses a cache, and the limits that its operator sets for them.
//!
//! [`Clients`] gives each request a [`Meter`], which counts what it costs and holds it to the file of
//! limits. A [`Report`] sums the last minutes in a bounded number of rows, for `tidemark top`.

mod clients;
mod heavy_hitters;
mod ledger;
mod limits;
mod meter;
mod request;
mod usage;

pub use clients::{Admitted, Clients, Description};
pub use ledger::REMEMBERED;
pub use limits::file::{Priority, Rule, parse_limits};
pub use limits::rate::{Bucket, is_request_rate};
pub use meter::Meter;
pub use request::{Resource, verb_and_resource};
pub use usage::{Activity, OTHERS, Report, Row, Usage};

/// The annotation that gives a priority level a most for its reads at each cache.
pub const RATE_ANNOTATION: &str = "tidemark/requests-per-second";
/// In the extensions of a response that another server has given.
#[derive(Clone, Copy)]
pub struct Forwarded;

/// Where a cache serves its [`Report`].
pub const TOP_PATH: &str = "/tidemark/top";
