//! The collections that the operator declares, and what a selection means under each.

use super::{Protocol, Query};
use crate::clients::{CONFIG_MAPS, NODES};

/// How the declared collections differ from the default ones.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Definitions {
    /// `spec.nodeName` is read from another field of a pod, which names the node after its own.
    pub reads_next_node: bool,
    /// Config maps are looked for under a prefix that has none.
    pub has_moved_config_maps: bool,
    /// There is a further kind, which changes no selection of the others.
    pub has_tasks: bool,
}

impl Definitions {
    /// The query that selects by the default definitions what `query` selects by these.
    pub(super) fn meaning(self, query: &Query) -> Query {
        let mut meaning = query.clone();
        if self.reads_next_node {
            meaning.node = query.node.map(|node| (node + NODES - 1) % NODES);
        }
        let is_of_config_maps =
            query.protocol == Protocol::Http && query.start.starts_with(CONFIG_MAPS);
        if self.has_moved_config_maps && is_of_config_maps {
            meaning.end = meaning.start.clone();
        }
        meaning
    }
}
