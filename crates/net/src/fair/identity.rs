//! Makes a request's flow from what authentication has proved, and carries it to the next server.

use std::net::IpAddr;

use http::{HeaderMap, HeaderName};
use tidemark_load::{FlowId, Priority};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Peer;
use crate::caller::NODE_PREFIX;

/// The level, weight, kind and principal, in hexadecimal with dots between them.
const FLOW: HeaderName = HeaderName::from_static("tidemark-flow");

/// An authenticated user.
#[derive(Clone, Copy)]
pub struct Identity<'a> {
    /// A certificate's common name, or the holder of a token.
    pub name: &'a str,
    /// In any order.
    pub groups: &'a [String],
}

impl Identity<'_> {
    /// Users are of one kind if they have the same groups, and names that agree up to the last
    /// colon. So all nodes are, and the service accounts of one namespace.
    pub fn flow(self) -> FlowId {
        let family = match self.name.starts_with(NODE_PREFIX) {
            // A node that joins chooses the rest of its name.
            true => NODE_PREFIX,
            false => self.name.rsplit_once(':').map_or("", |(family, _)| family),
        };
        let groups = self.groups.iter().map(|group| xxh3_64(group.as_bytes()));
        let kind = xxh3_64_with_seed(family.as_bytes(), groups.fold(0, u64::wrapping_add));
        FlowId::new(kind, xxh3_64(self.name.as_bytes()))
    }
}

impl Peer {
    /// The flow of its own requests. Without TLS only its address is proved, so that is its kind. A
    /// whole fleet may come from a balancer's one address, so each connection is a principal.
    pub fn flow(&self) -> FlowId {
        if !self.caller.is_anonymous() {
            return self.caller.identity().flow();
        }
        let address = match self.address.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        FlowId::new(xxh3_64(&address.octets()), self.connection.phase().into())
    }

    /// The flow of a request that the peer has passed on. Only a cache, a member or an administrator
    /// is believed, or a client could make itself any number of kinds.
    pub fn passed_on_flow(&self, headers: &HeaderMap) -> Option<FlowId> {
        let text = headers.get(FLOW)?.to_str().ok()?;
        parse_flow(text).filter(|_| self.caller.speaks_for_others())
    }
}

/// Names the flow of a request that is passed on.
pub fn write_flow(headers: &mut HeaderMap, flow: FlowId) {
    let Priority { level, weight } = flow.priority;
    let text = format!("{level:x}.{weight:x}.{:x}.{:x}", flow.kind, flow.principal);
    headers.insert(FLOW, text.try_into().expect("it is plain text"));
}

fn parse_flow(text: &str) -> Option<FlowId> {
    let mut parts = text.split('.');
    let mut next = || u64::from_str_radix(parts.next()?, 16).ok();
    let priority = Priority::new(next()?.try_into().ok()?, next()?.try_into().ok()?);
    let flow = FlowId {
        priority,
        kind: next()?,
        principal: next()?,
    };
    (priority.level <= Priority::MAX_LEVEL).then_some(flow)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, Role};

    fn flow(name: &str, groups: &[&str]) -> FlowId {
        let groups = &Vec::from_iter(groups.iter().map(|it| it.to_string()));
        Identity { name, groups }.flow()
    }

    #[test]
    fn callers_that_do_the_same_job_are_of_one_kind() {
        let node = flow("system:node:a", &["x", "y"]);
        for (other, is_same_kind) in [
            (flow("system:node:b", &["y", "x"]), true),
            (flow("system:node:b:c", &["x", "y"]), true),
            (flow("system:node:b", &["x"]), false),
            (flow("system:kube-scheduler", &["x", "y"]), false),
        ] {
            assert_eq!(other.kind == node.kind, is_same_kind);
            assert_ne!(other.principal, node.principal);
        }
        assert_eq!(flow("logs:a", &[]).kind, flow("logs:b", &[]).kind);
        assert_ne!(flow("logs:a", &[]).kind, flow("ann", &[]).kind);
    }

    #[test]
    fn without_tls_a_machine_is_a_kind_and_a_connection_a_principal() {
        let flow = |host, port| {
            Peer::detached_at(Caller::anonymous(), ([10, 0, 0, host], port).into()).flow()
        };
        assert_eq!(flow(1, 1).kind, flow(1, 2).kind);
        assert_ne!(flow(1, 1).principal, flow(1, 2).principal);
        assert_ne!(flow(1, 1).kind, flow(2, 1).kind);
    }

    #[test]
    fn a_client_cannot_name_its_own_flow() {
        let (mut headers, named) = (
            HeaderMap::new(),
            FlowId::new(u64::MAX, 7).or_priority(Priority::URGENT),
        );
        write_flow(&mut headers, named);
        for (roles, is_believed) in [
            (&[Role::Writer, Role::Secrets, Role::Cache][..], true),
            (&[Role::Writer, Role::Secrets], false),
            (&[Role::Member], true),
        ] {
            let peer = Peer::detached(Caller::new("somebody", roles.iter().copied()));
            assert_eq!(peer.passed_on_flow(&headers), is_believed.then_some(named));
        }
        for malformed in ["", "1.1.1", "1000.1.1.1", "1.100000000.1.1", "1.1.x.1"] {
            assert_eq!(parse_flow(malformed), None, "{malformed}");
        }
    }
}
