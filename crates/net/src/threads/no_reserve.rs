//! Stands in for `reserve.rs` in a build that lacks Linux's timers or tokio's hooks. No worker is ever held.

use std::sync::Arc;

use tokio::runtime::Builder;

pub struct Reserve;

impl Reserve {
    pub fn of(builder: &mut Builder, workers: usize) -> std::io::Result<Arc<Self>> {
        builder.worker_threads(workers);
        Ok(Arc::new(Self))
    }

    pub fn release_all(&self) {}
}
