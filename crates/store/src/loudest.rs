//! Finds the client that sends most of a member's writes, if one does. Whatever the member then refuses
//! because it is overloaded, it refuses only to that client.

use parking_lot::Mutex;
use tidemark_net::FlowId;

/// A client that has stopped is forgotten after at most this many writes of others.
const LONGEST_LEAD: u32 = 4096;
/// A shorter lead may be one burst among equals.
const CLEAR_LEAD: u32 = 1024;

/// Boyer and Moore's majority vote: a principal, and by how many writes it leads all others together.
#[derive(Default)]
pub(crate) struct LoudestWriter(Mutex<(u64, u32)>);

impl LoudestWriter {
    /// Counts a write, and says whether another client sends most of them.
    pub fn is_other_than(&self, flow: FlowId) -> bool {
        let (principal, lead) = &mut *self.0.lock();
        if *lead == 0 || *principal == flow.principal {
            (*principal, *lead) = (flow.principal, LONGEST_LEAD.min(*lead + 1));
            return false;
        }
        *lead -= 1;
        *lead >= CLEAR_LEAD
    }
}

#[test]
fn only_those_beside_a_runaway_are_bystanders_and_only_while_it_lasts() {
    let loudest = LoudestWriter::default();
    let bystanders = |writers: &[u64]| {
        let round = || {
            Vec::from_iter(
                writers
                    .iter()
                    .copied()
                    .filter(|it| loudest.is_other_than(FlowId::new(0, *it))),
            )
        };
        std::iter::repeat_with(round).nth(5000).unwrap()
    };
    assert_eq!(bystanders(&[1, 1, 2, 1, 3]), [2, 3]);
    assert!(bystanders(&[2, 3, 4]).is_empty());
}
