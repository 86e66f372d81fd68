//! Keeps from clients what a member says once it has left its cluster.

use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Code, Status};

use crate::acknowledged::peek;
use crate::backend::Upstream;

const WITHHELD: &str = ", so its answer is withheld";

/// Returns the `outcome` of a call on `channel`, unless a stray may have given it.
pub async fn screen(
    upstream: &dyn Upstream,
    channel: &Channel,
    outcome: Result<http::Response<Body>, Status>,
) -> Result<http::Response<Body>, Status> {
    let (header, outcome) = match outcome {
        // That says nothing about the data, and may be a reason to send the call again.
        Err(refusal) if refusal.code() == Code::Unavailable => return Err(refusal),
        Err(refusal) => (None, Err(refusal)),
        Ok(answer) => {
            let (header, answer) = peek(answer).await;
            (header, Ok(answer))
        }
    };
    match (upstream.check_origin(channel, header).await, outcome) {
        (Ok(()), outcome) => outcome,
        (Err(why), Ok(_)) => Err(Status::unavailable(format!("{}{WITHHELD}", why.message()))),
        (Err(why), Err(_)) => Err(why),
    }
}

/// Whether [`screen`] has put `failure` in the place of a success.
pub fn is_withheld_answer(failure: &Status) -> bool {
    failure.message().ends_with(WITHHELD)
}
