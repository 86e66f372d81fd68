//! Sends the writers of a sick member to the other members.
//!
//! Passing a write on would not help, since it has to cross this member's link and processor anyway. So it
//! is refused, in words that make etcd's client try its next endpoint. A client may know no other member,
//! so a write that comes back is taken.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};

use parking_lot::Mutex;
use prost::Message;
use tidemark_net::referral;
use tonic::Status;

/// Half a second of a member's share of 25,000 writes a second. Clients come back sooner.
const REMEMBERED_WRITES: usize = 4096;

/// The hashes of the writes that were refused last.
#[derive(Default)]
pub(crate) struct Referrals(Mutex<VecDeque<u64>>);

impl Referrals {
    /// Fails unless `write` has just been refused.
    pub fn refuse_once(&self, write: &impl Message) -> Result<(), Status> {
        let mut hasher = DefaultHasher::new();
        hasher.write(&write.encode_to_vec());
        let (hash, mut refused) = (hasher.finish(), self.0.lock());
        if refused.contains(&hash) {
            return Ok(());
        }
        refused.truncate(REMEMBERED_WRITES - 1);
        refused.push_front(hash);
        Err(referral())
    }
}

#[test]
fn a_write_is_refused_as_not_taken_and_taken_when_it_comes_back() {
    let referrals = Referrals::default();
    for write in 0..1000_u64 {
        let refusal = referrals.refuse_once(&write).unwrap_err();
        assert!(tidemark_net::was_not_taken(&refusal));
    }
    assert!((0..1000_u64).all(|write| referrals.refuse_once(&write).is_ok()));
}
