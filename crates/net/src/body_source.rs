//! Where an answer's bytes come from, which decides what a port does while the client does not read them.

use http::{Extensions, Method};
use http_body::Body;

/// In the extensions of a response whose body another server sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardedBody {
    /// How much of it may arrive here ahead of the client.
    pub window_bytes: u32,
    /// Whether the client may leave it unread for any time, as it may a watch or a log.
    pub may_pause: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum BodySource {
    /// All of it is in memory already.
    Whole,
    /// A read that produces each chunk when it is asked. Its service times the client.
    OnDemand,
    Forwarded(ForwardedBody),
    /// Any other stream, such as a gRPC call's. Its service times the client too.
    #[default]
    Pushed,
}

impl BodySource {
    pub fn of(method: &Method, response: &Extensions, body: &impl Body) -> Self {
        match response.get() {
            Some(&forwarded) => Self::Forwarded(forwarded),
            None if body.size_hint().exact().is_some() => Self::Whole,
            None if method == Method::GET => Self::OnDemand,
            None => Self::Pushed,
        }
    }

    /// Whether [`Limits::stall`](crate::Limits::stall) applies.
    pub fn is_timed(self) -> bool {
        match self {
            Self::Whole => true,
            Self::Forwarded(forwarded) => !forwarded.may_pause,
            Self::OnDemand | Self::Pushed => false,
        }
    }

    /// What piles up behind a chunk that is not sent.
    pub fn bytes_behind(self) -> usize {
        match self {
            Self::Forwarded(forwarded) => forwarded.window_bytes as usize,
            Self::Whole | Self::OnDemand | Self::Pushed => 0,
        }
    }
}
