//! The members that decoding looks at, as a tree to follow while scanning.

use crate::member_path;

/// One member of interest, and those inside it.
#[derive(Debug, Default)]
pub(crate) struct PathTree {
    name: String,
    /// Numbers the tree's nodes from 0, so that a scan can tell when it meets one twice.
    pub(super) id: usize,
    pub(super) role: Role,
    /// Which of the collection's fields this is.
    pub(super) field: Option<usize>,
    pub(super) children: Vec<PathTree>,
}

/// What a member means in every Kubernetes object.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Role {
    #[default]
    None,
    Metadata,
    Labels,
    ResourceVersion,
    Uid,
    /// Only pods have these two.
    Spec,
    NodeName,
    Required(Required),
}

/// Members that clients cannot do without. They are added to an object that lacks them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Required {
    Kind,
    ApiVersion,
    Name,
    Namespace,
}

const ROLES: [(&str, Role); 8] = [
    ("kind", Role::Required(Required::Kind)),
    ("apiVersion", Role::Required(Required::ApiVersion)),
    ("metadata", Role::Metadata),
    ("metadata.name", Role::Required(Required::Name)),
    ("metadata.namespace", Role::Required(Required::Namespace)),
    ("metadata.labels", Role::Labels),
    ("metadata.resourceVersion", Role::ResourceVersion),
    ("metadata.uid", Role::Uid),
];

const POD_ROLES: [(&str, Role); 2] = [("spec", Role::Spec), ("spec.nodeName", Role::NodeName)];

/// The members met so far are bits of one `u128`.
pub(crate) const MAX_NODES: usize = 128;

impl PathTree {
    /// The tree for a collection whose fields have these dotted paths.
    pub(crate) fn new<'a>(
        holds_pods: bool,
        fields: impl Iterator<Item = &'a str>,
    ) -> Result<Self, String> {
        let mut root = Self::default();
        let mut count = 0;
        for (path, role) in ROLES
            .into_iter()
            .chain(POD_ROLES.into_iter().filter(|_| holds_pods))
        {
            root.insert(path, &mut count).role = role;
        }
        for (position, path) in fields.enumerate() {
            member_path::check(path).map_err(|why| format!("field {why}"))?;
            let node = root.insert(path, &mut count);
            if !matches!(
                node.role,
                Role::None | Role::Uid | Role::Spec | Role::NodeName
            ) || path.starts_with("metadata.labels.")
                || path.starts_with("metadata.resourceVersion.")
            {
                return Err(format!("{path:?} cannot be a field"));
            }
            if node.field.replace(position).is_some() {
                return Err(format!("two fields have the path {path:?}"));
            }
        }
        if count > MAX_NODES {
            return Err(format!(
                "its fields' paths name more than {MAX_NODES} members"
            ));
        }
        Ok(root)
    }

    fn insert(&mut self, path: &str, count: &mut usize) -> &mut Self {
        member_path::names(path)
            .into_iter()
            .fold(self, |node, name| {
                let position = node
                    .children
                    .iter()
                    .position(|child| child.name == name)
                    .unwrap_or_else(|| {
                        node.children.push(Self {
                            name,
                            id: *count,
                            ..Self::default()
                        });
                        *count += 1;
                        node.children.len() - 1
                    });
                &mut node.children[position]
            })
    }

    pub(super) fn child(&self, name: &[u8]) -> Option<&Self> {
        self.children
            .iter()
            .find(|child| child.name.as_bytes() == name)
    }

    /// Whether this member hides a pod's node, or an object's labels, when it is written as `raw`.
    pub(super) fn is_misshapen(&self, raw: &[u8]) -> bool {
        match raw {
            _ if self.role == Role::NodeName => !matches!(raw, b"null" | [b'"', ..]),
            b"null" | [b'{', ..] => false,
            // Some libraries write an empty map as an empty list.
            [b'[', inside @ .., b']'] if inside.trim_ascii().is_empty() => false,
            _ => matches!(self.role, Role::Labels | Role::Spec),
        }
    }

    /// Whether this member counts as absent when it is written as `raw`.
    pub(super) fn is_blank(&self, raw: &[u8]) -> bool {
        match self.role {
            Role::Metadata => raw == b"null",
            Role::Required(_) => raw == b"null" || raw == b"\"\"",
            _ => false,
        }
    }
}
