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
    /// The field that names the owner, if this is that field or lies on the way to it.
    pub(super) leads_to_owner: Option<usize>,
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

/// The members met so far are bits of one `u128`.
pub(crate) const MAX_NODES: usize = 128;

impl PathTree {
    /// The tree for a collection whose fields have these dotted paths.
    pub(crate) fn new<'a>(
        fields: impl Iterator<Item = &'a str>,
        owner_fields: &[usize],
    ) -> Result<Self, String> {
        let mut root = Self::default();
        let mut count = 0;
        for (path, role) in ROLES {
            root.insert(path, &mut count).role = role;
        }
        for (position, path) in fields.enumerate() {
            member_path::check(path).map_err(|why| format!("field {why}"))?;
            let node = root.insert(path, &mut count);
            if !matches!(node.role, Role::None | Role::Uid)
                || path.starts_with("metadata.labels.")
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
        root.mark_ways_to(owner_fields);
        Ok(root)
    }

    fn mark_ways_to(&mut self, owner_fields: &[usize]) {
        self.leads_to_owner = self.field.filter(|field| owner_fields.contains(field));
        for child in &mut self.children {
            child.mark_ways_to(owner_fields);
            self.leads_to_owner = self.leads_to_owner.or(child.leads_to_owner);
        }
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

    /// Whether this member counts as absent when it is written as `raw`.
    pub(super) fn is_blank(&self, raw: &[u8]) -> bool {
        match self.role {
            Role::Metadata => raw == b"null",
            Role::Required(_) => raw == b"null" || raw == b"\"\"",
            _ => false,
        }
    }
}

/// Whether `raw` is an object, or stands for an empty one.
pub(super) fn is_map(raw: &[u8]) -> bool {
    match raw {
        b"null" | [b'{', ..] => true,
        // Some libraries write an empty map as an empty list.
        [b'[', inside @ .., b']'] => inside.trim_ascii().is_empty(),
        _ => false,
    }
}
