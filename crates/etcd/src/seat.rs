//! Keeps the calls that wait at a member which the cache has left from holding up new ones.

use std::pin::pin;

use tidemark_net::{Permit, Queue};
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;
use crate::upstream::Upstream;

impl<B: Backend> Call<B> {
    /// Waits for `delivery` on a `seat` of `queue`. If the cache moves to another member meanwhile, the
    /// call gives the seat up, and takes one again once its answer has begun.
    pub async fn seated<T>(
        &self,
        upstream: &dyn Upstream,
        (queue, seat): (&Queue, Permit),
        delivery: impl Future<Output = Result<T, Status>>,
    ) -> Result<(T, Permit), Status> {
        let mut delivery = pin!(delivery);
        tokio::select! {
            biased;
            () = upstream.moved() => drop(seat),
            answer = &mut delivery => return Ok((answer?, seat)),
        }
        Ok((delivery.await?, queue.wait_for(self.flow, 1).await))
    }
}
