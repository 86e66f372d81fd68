//! This member's connections to the etcd API of the others.

use std::collections::BTreeMap;
use std::error::Error as _;

use parking_lot::Mutex;
use tidemark_net::Dialer;
use tonic::Status;
use tonic::transport::Channel;

pub(crate) struct Channels {
    pub dialer: Dialer,
    /// Made on first use, by URL.
    shared: Mutex<BTreeMap<String, Channel>>,
}

impl Channels {
    pub fn new(dialer: Dialer) -> Self {
        Self {
            dialer,
            shared: Mutex::default(),
        }
    }

    /// `None` if the URL does not fit this member's credentials.
    pub fn to(&self, url: &str) -> Option<Channel> {
        let mut shared = self.shared.lock();
        if !shared.contains_key(url) {
            shared.insert(url.to_owned(), self.dialer.channel(url).ok()?);
        }
        shared.get(url).cloned()
    }

    /// Makes a `call` that is safe to repeat, and once more on a new connection if the first fails. One
    /// that has outlasted this member's certificate refuses its next call.
    pub async fn ask<A, F: Future<Output = Result<A, Status>>>(
        &self,
        url: &str,
        call: impl Fn(Channel) -> F,
    ) -> Result<A, Status> {
        let unfit = || Status::unavailable(format!("this member may not dial {url}"));
        let channel = || self.to(url).ok_or_else(unfit);
        match call(channel()?).await {
            Err(failure) if failure.source().is_some() => {
                self.shared.lock().remove(url);
                call(channel()?).await
            }
            outcome => outcome,
        }
    }
}
