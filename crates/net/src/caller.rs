//! Who is calling, read from a client certificate the way Kubernetes reads it: the common name is
//! the user, and each organization is a group.

use std::sync::Arc;

use x509_parser::prelude::{FromDer, X509Certificate};

use crate::{Chain, Identity};

pub(crate) const NODE_PREFIX: &str = "system:node:";
/// What Kubernetes calls a client without credentials.
const ANONYMOUS: &str = "system:anonymous";
/// The name in the certificate that kubeadm issues to kube-apiserver for etcd. It lists no group.
const KUBE_APISERVER: &str = "kube-apiserver-etcd-client";

/// A grant that a certificate carries as one of its organizations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    /// Reads everything except secrets
    Reader,
    /// Reads and changes everything except secrets
    Writer,
    /// Extends a reader or a writer to secrets
    Secrets,
    /// Everything, including membership and backups, except joining Raft
    Admin,
    /// A store: joins Raft, and so holds all the data
    Member,
    /// Sees who uses the caches, and reads no object
    Monitor,
    /// A cache: a writer with secrets that speaks for its callers, and keeps Tidemark's own keys
    Cache,
}

impl Role {
    pub(crate) const ALL: [Self; 7] = [
        Self::Reader,
        Self::Writer,
        Self::Secrets,
        Self::Admin,
        Self::Member,
        Self::Monitor,
        Self::Cache,
    ];

    /// The organization that grants this role.
    pub fn group(self) -> &'static str {
        match self {
            Self::Reader => "tidemark:readers",
            Self::Writer => "tidemark:writers",
            Self::Secrets => "tidemark:secrets",
            Self::Admin => "system:masters",
            Self::Member => "tidemark:members",
            Self::Monitor => "tidemark:monitors",
            Self::Cache => "tidemark:caches",
        }
    }

    fn bit(self) -> u8 {
        1 << self as u8
    }
}

/// A caller's name and rights. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    /// `None` without TLS, where nobody can be told apart.
    name: Option<Arc<str>>,
    /// All that its certificate lists, whether or not they grant a role.
    groups: Option<Arc<[String]>>,
    /// One bit for each [`Role`]. A node has none.
    roles: u8,
    /// The client of a cache for which this call is made.
    client: Option<u64>,
}

impl Caller {
    /// An authenticated caller. A node holds no role, whatever its certificate lists.
    pub fn new(name: &str, roles: impl IntoIterator<Item = Role>) -> Self {
        let granted = roles.into_iter().fold(0, |bits, role| bits | role.bit());
        let roles = if name.starts_with(NODE_PREFIX) {
            0
        } else {
            granted
        };
        Self {
            name: Some(name.into()),
            groups: None,
            roles,
            client: None,
        }
    }

    /// The caller on a port without TLS, who may do anything.
    pub fn anonymous() -> Self {
        Self {
            name: None,
            groups: None,
            roles: Role::Admin.bit() | Role::Member.bit(),
            client: None,
        }
    }

    /// A caller on a TLS port with no trusted certificate. It has no rights, and shares its
    /// allowances with all others like it.
    pub fn unauthenticated() -> Self {
        Self::new(ANONYMOUS, [])
    }

    /// A certificate with no common name goes by its whole subject.
    pub(crate) fn from_certificate(chain: &Chain) -> anyhow::Result<Self> {
        let subject = chain.subject().map_err(rustls::Error::from)?;
        let name = match subject.common_name.is_empty() {
            true => X509Certificate::from_der(chain.leaf())?
                .1
                .subject()
                .to_string(),
            false => subject.common_name,
        };
        let granted = |role: &Role| {
            (subject.organizations.iter()).any(|group| group == role.group())
                || (name == KUBE_APISERVER && matches!(role, Role::Writer | Role::Secrets))
        };
        let caller = Self::new(&name, Role::ALL.into_iter().filter(granted));
        Ok(Self {
            groups: Some(subject.organizations.into()),
            ..caller
        })
    }

    /// Has this call count against the allowances of `client`. Only a caller that speaks for others
    /// may say so, or anybody could multiply their share. Its rights stay the same.
    pub fn act_for(&mut self, client: Option<u64>) {
        self.client = client.filter(|_| self.speaks_for_others());
    }

    /// See [`Caller::act_for`].
    pub fn acts_for(&self) -> Option<u64> {
        self.client
    }

    /// The certificate's common name, or `system:anonymous`.
    pub fn name(&self) -> &str {
        self.name.as_deref().unwrap_or(ANONYMOUS)
    }

    /// Its name and groups.
    pub fn identity(&self) -> Identity<'_> {
        Identity {
            name: self.name(),
            groups: self.groups.as_deref().unwrap_or_default(),
        }
    }

    /// Whether the port has no TLS, so that this name is shared by every caller.
    pub fn is_anonymous(&self) -> bool {
        self.name.is_none()
    }

    /// `NAME` of `system:node:NAME`. Every other question about a node is answered with false.
    pub fn node(&self) -> Option<&str> {
        // The empty name is the owner of everything unassigned, which is no node's to read.
        self.name()
            .strip_prefix(NODE_PREFIX)
            .filter(|node| !node.is_empty())
    }

    /// May read every key except secrets.
    pub fn may_read(&self) -> bool {
        self.has(Role::Reader) || self.may_write()
    }

    /// May change keys, hold leases and compact.
    pub fn may_write(&self) -> bool {
        self.has(Role::Writer) || self.speaks_for_others()
    }

    /// May read secrets too.
    pub fn may_read_secrets(&self) -> bool {
        (self.has(Role::Secrets) && self.may_read()) || self.speaks_for_others()
    }

    /// May see who uses a cache.
    pub fn may_monitor(&self) -> bool {
        self.has(Role::Monitor) || self.is_admin()
    }

    /// May change membership and take backups.
    pub fn is_admin(&self) -> bool {
        self.has(Role::Admin)
    }

    /// May take part in Raft.
    pub fn is_member(&self) -> bool {
        self.has(Role::Member)
    }

    /// Has a cache's certificate.
    pub fn is_cache(&self) -> bool {
        self.has(Role::Cache)
    }

    /// May say for whom it makes a call: a cache, a member or an administrator.
    pub fn speaks_for_others(&self) -> bool {
        self.has(Role::Cache) || self.is_member() || self.is_admin()
    }

    /// Could be a cache. kubeadm gives kube-apiserver's certificate no group, and the cache beside it shows that too.
    pub fn may_be_cache(&self) -> bool {
        self.speaks_for_others() || self.name() == KUBE_APISERVER
    }

    fn has(&self, role: Role) -> bool {
        self.roles & role.bit() != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rights(who: &Caller) -> [bool; 5] {
        [
            who.may_read(),
            who.may_write(),
            who.may_read_secrets(),
            who.is_admin(),
            who.is_member(),
        ]
    }

    #[test]
    fn each_role_grants_only_what_it_names() {
        let of = |roles: &[Role]| rights(&Caller::new("someone", roles.iter().copied()));
        assert_eq!(of(&[]), [false; 5]);
        assert_eq!(of(&[Role::Secrets]), [false; 5]);
        assert_eq!(of(&[Role::Reader]), [true, false, false, false, false]);
        assert_eq!(
            of(&[Role::Reader, Role::Secrets]),
            [true, false, true, false, false]
        );
        assert_eq!(of(&[Role::Writer]), [true, true, false, false, false]);
        assert_eq!(of(&[Role::Cache]), [true, true, true, false, false]);
        assert_eq!(of(&[Role::Admin]), [true, true, true, true, false]);
        assert_eq!(of(&[Role::Member]), [true, true, true, false, true]);
    }

    #[test]
    fn a_node_gains_nothing_from_its_groups() {
        let node = Caller::new("system:node:n1", Role::ALL);
        assert_eq!(node.node(), Some("n1"));
        assert_eq!(rights(&node), [false; 5]);
    }

    #[test]
    fn a_node_without_a_name_is_nobody() {
        let nameless = Caller::new("system:node:", Role::ALL);
        assert_eq!(nameless.node(), None);
        assert_eq!(rights(&nameless), [false; 5]);
    }
}
