//! Who may write a collection, as its declaration says.

use serde::Deserialize;

use crate::definition::Definition;

/// What a node may write of the objects that it owns. Each variant allows more than the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OwnerWrites {
    /// Nothing.
    #[default]
    None,
    /// The subresource `/status`.
    Status,
    /// It may also create, change and delete them.
    All,
}

/// The rights to write one collection. By default every writer has them, and no node.
#[derive(Debug)]
pub struct WriteRights {
    /// The only writers that have them, besides administrators.
    pub writers: Option<Vec<String>>,
    /// Those of an object's node.
    pub owner: OwnerWrites,
    /// The only namespaces in which a node has those.
    pub owner_namespaces: Option<Vec<String>>,
}

/// Whether nodes could create objects in every namespace, and so take the name of a controller's lease. No
/// file may say that. In a record of 0.6.0, it stands for no namespace.
pub(crate) fn lacks_owner_namespaces(definition: &Definition) -> bool {
    definition.owner_writes == OwnerWrites::All
        && definition.owner.is_some()
        && definition.namespaced != Some(false)
        && definition.owner_namespaces.is_none()
}

impl WriteRights {
    /// Refuses a setting that would have no effect.
    pub(crate) fn of(definition: &Definition) -> Result<Self, String> {
        let mut writers = definition.writers.iter().flatten();
        let problem = match definition.owner_writes {
            _ if writers.any(|it| it.starts_with("system:node:")) => {
                "writers cannot name a node: nodes write by owner-writes"
            }
            OwnerWrites::None if definition.owner_namespaces.is_some() => {
                "owner-namespaces needs owner-writes"
            }
            _ if definition.owner_namespaces.is_some() && definition.namespaced == Some(false) => {
                "owner-namespaces is set, but the kind has no namespaces"
            }
            OwnerWrites::Status | OwnerWrites::All if definition.owner.is_none() => {
                "owner-writes needs an owner, such as \"metadata.name\" or \"spec.nodeName\""
            }
            OwnerWrites::Status if !definition.has_status() => {
                "owner-writes is \"status\", but the kind has no status subresource"
            }
            _ => {
                return Ok(Self {
                    writers: definition.writers.clone(),
                    owner: definition.owner_writes,
                    owner_namespaces: (definition.owner_namespaces.clone())
                        .or(lacks_owner_namespaces(definition).then(Vec::new)),
                });
            }
        };
        Err(problem.into())
    }

    /// Takes away every right that `other` does not give too.
    pub(crate) fn restrict_to(&mut self, other: &Self) {
        self.owner = self.owner.min(other.owner);
        for (own, other) in [
            (&mut self.writers, &other.writers),
            (&mut self.owner_namespaces, &other.owner_namespaces),
        ] {
            if let Some(other) = other {
                let own = own.get_or_insert_with(|| other.clone());
                own.retain(|it| other.contains(it));
            }
        }
    }
}
