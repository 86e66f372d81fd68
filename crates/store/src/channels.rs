//! This member's connections to the etcd API of the others.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_net::Dialer;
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
}
