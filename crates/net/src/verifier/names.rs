//! Alternative names, and the constraints that an authority puts on them (RFC 5280, 4.2.1.10).
//!
//! As in Go, only four sorts of name are constrained, and the subject is not.

use std::net::IpAddr;

use rustls::pki_types::ServerName;
use x509_parser::extensions::{GeneralName, GeneralSubtree, NameConstraints};

use super::lists::{SEQUENCE, count_items};
use super::uri::host_and_port;

/// The tags of the two lists of a name constraint.
const PERMITTED_OR_EXCLUDED: &[u8] = &[0xa0, 0xa1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sort {
    Dns,
    Email,
    Uri,
}

/// An alternative name, or a constraint on names of its sort.
#[derive(Debug, PartialEq, Eq)]
pub struct Name(Form);

#[derive(Debug, PartialEq, Eq)]
enum Form {
    Text(Sort, String),
    /// In a constraint, the address is followed by its mask.
    Address(Vec<u8>),
}

#[derive(Debug)]
pub struct Constraints {
    permitted: Vec<Name>,
    excluded: Vec<Name>,
    /// Whether all of them are about the four sorts.
    pub is_understood: bool,
}

impl Name {
    /// The names of the four sorts, or `None` if one of them is malformed.
    pub fn read_all(names: &[GeneralName]) -> Option<Vec<Self>> {
        let is_sound = |name: &Self| match &name.0 {
            Form::Address(address) => matches!(address.len(), 4 | 16),
            Form::Text(Sort::Uri, uri) => host_and_port(uri).is_some_and(is_domain),
            Form::Text(..) => true,
        };
        Self::read(names).filter(|names| names.iter().all(is_sound))
    }

    fn read<'a>(names: impl IntoIterator<Item = &'a GeneralName<'a>>) -> Option<Vec<Self>> {
        let text = |sort, text: &str| text.is_ascii().then(|| Form::Text(sort, text.to_owned()));
        let mut known = Vec::new();
        for name in names {
            known.push(Self(match name {
                GeneralName::DNSName(domain) => text(Sort::Dns, domain)?,
                GeneralName::RFC822Name(mailbox) => text(Sort::Email, mailbox)?,
                GeneralName::URI(uri) => text(Sort::Uri, uri)?,
                GeneralName::IPAddress(address) => Form::Address(address.to_vec()),
                GeneralName::Invalid(tag, _) if matches!(tag.0, 1 | 2 | 6) => return None,
                _ => continue,
            }));
        }
        Some(known)
    }

    /// Whether a server with this name is the one that was dialled.
    pub fn stands_for(&self, server: &ServerName) -> bool {
        match (&self.0, server) {
            (Form::Address(bytes), ServerName::IpAddress(dialled)) => {
                address(bytes) == Some(IpAddr::from(*dialled).to_canonical())
            }
            (Form::Text(Sort::Dns, pattern), ServerName::DnsName(dialled)) => {
                let host = dialled.as_ref().trim_end_matches('.');
                match pattern.strip_prefix("*.").zip(host.split_once('.')) {
                    Some((above, (_, parent))) => above.eq_ignore_ascii_case(parent),
                    None => [host, dialled.as_ref()]
                        .iter()
                        .any(|it| pattern.eq_ignore_ascii_case(it)),
                }
            }
            _ => false,
        }
    }

    /// How an error shows it, if a server can be dialled by it.
    pub fn as_host(&self) -> Option<String> {
        match &self.0 {
            Form::Text(Sort::Dns, domain) => Some(domain.clone()),
            Form::Text(..) => None,
            Form::Address(bytes) => Some(address(bytes)?.to_string()),
        }
    }

    fn sort(&self) -> Option<Sort> {
        match self.0 {
            Form::Text(sort, _) => Some(sort),
            Form::Address(_) => None,
        }
    }

    /// The domain that constraints apply to, if the name has a well-formed one.
    fn domain(&self) -> Option<String> {
        let domain = match &self.0 {
            Form::Text(Sort::Dns, domain) => domain,
            Form::Text(Sort::Email, text) => mailbox(text)?.1,
            Form::Text(Sort::Uri, uri) => {
                let host = host_and_port(uri)?;
                let host = match host.rsplit_once(':') {
                    Some((host, _port)) => (!host.contains(['[', ']', ':'])).then_some(host)?,
                    None => host,
                };
                (!host.is_empty() && host.parse::<IpAddr>().is_err()).then_some(host)?
            }
            Form::Address(_) => return None,
        };
        is_domain(domain).then(|| match self.sort() {
            // No other escape is left in a URI's host.
            Some(Sort::Uri) => domain.replace("%25", "%"),
            _ => domain.to_owned(),
        })
    }

    fn is_a_sound_constraint(&self) -> bool {
        match &self.0 {
            Form::Address(range) => {
                let mask = &range[range.len() / 2..];
                let bits = mask
                    .iter()
                    .flat_map(|byte| (0..8).map(move |at| byte << at >> 7));
                matches!(range.len(), 8 | 32) && bits.is_sorted_by(|left, right| left >= right)
            }
            Form::Text(Sort::Email, text) if text.contains('@') => mailbox(text).is_some(),
            Form::Text(Sort::Uri, text) if text.parse::<IpAddr>().is_ok() => false,
            Form::Text(_, text) => text != "." && is_domain(text.strip_prefix('.').unwrap_or(text)),
        }
    }

    /// Whether this constraint covers `name`, which is of the same sort.
    fn covers(&self, name: &Self) -> bool {
        match (&self.0, &name.0) {
            (Form::Address(range), Form::Address(address)) => {
                let (network, mask) = range.split_at(range.len() / 2);
                let agrees = |at: usize| (network[at] ^ address[at]) & mask[at] == 0;
                // Go counts an IPv4-mapped address in no range of other IPv6 addresses.
                network.len() == address.len()
                    && is_ipv4(network) == is_ipv4(address)
                    && (0..address.len()).all(agrees)
            }
            (Form::Text(Sort::Email, exact), Form::Text(_, text)) if exact.contains('@') => {
                let both = mailbox(exact).zip(mailbox(text));
                both.is_some_and(|(one, two)| one.0 == two.0 && one.1.eq_ignore_ascii_case(two.1))
            }
            (Form::Text(_, suffix), _) => name.domain().is_some_and(|domain| {
                let (domain, suffix) = (domain.to_ascii_lowercase(), suffix.to_ascii_lowercase());
                domain.strip_suffix(&suffix).is_some_and(|front| {
                    let is_at_a_dot = front.ends_with('.') || suffix.starts_with('.');
                    is_at_a_dot || front.is_empty() || suffix.is_empty()
                })
            }),
            _ => false,
        }
    }

    /// Whether `name` is a wildcard that could stand for the domain of this constraint.
    fn is_matched_by(&self, name: &Self) -> bool {
        let parent = |domain: &str| Some(domain.split_once('.')?.1.to_ascii_lowercase());
        let wildcard = name.domain().filter(|domain| domain.starts_with('*'));
        match (&self.0, wildcard.as_deref().and_then(parent)) {
            (Form::Text(_, domain), Some(above)) if !domain.contains('@') => {
                parent(domain) == Some(above)
            }
            _ => false,
        }
    }
}

impl Constraints {
    /// `None` if they are malformed.
    pub fn read(extension: &NameConstraints, der: &[u8]) -> Option<Self> {
        let [permitted, excluded]: [&[GeneralSubtree]; 2] =
            [&extension.permitted_subtrees, &extension.excluded_subtrees]
                .map(|subtrees| subtrees.as_deref().unwrap_or_default());
        let listed = permitted.len() + excluded.len();
        let [permitted, excluded] = [permitted, excluded].map(|subtrees| {
            let names = Name::read(subtrees.iter().map(|subtree| &subtree.base));
            names.filter(|names| names.iter().all(Name::is_a_sound_constraint))
        });
        let (permitted, excluded) = (permitted?, excluded?);
        let written = count_items(der, &[SEQUENCE, PERMITTED_OR_EXCLUDED, SEQUENCE])?;
        (listed > 0 && listed == written).then(|| Self {
            is_understood: permitted.len() + excluded.len() == listed,
            permitted,
            excluded,
        })
    }

    pub fn permit(&self, name: &Name) -> bool {
        let is_alike = |constraint: &&Name| constraint.sort() == name.sort();
        let mut permitted = self.permitted.iter().filter(is_alike).peekable();
        let mut excluded = self.excluded.iter().filter(is_alike);
        (name.sort().is_none() || name.domain().is_some())
            && (permitted.peek().is_none() || permitted.any(|constraint| constraint.covers(name)))
            && !excluded.any(|constraint| constraint.covers(name) || constraint.is_matched_by(name))
    }
}

/// An IPv4-mapped address is given as IPv4.
fn address(bytes: &[u8]) -> Option<IpAddr> {
    let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    let long = <[u8; 16]>::try_from(bytes).map(IpAddr::from);
    Some(short.or(long).ok()?.to_canonical())
}

fn is_ipv4(bytes: &[u8]) -> bool {
    address(bytes).is_some_and(|it| it.is_ipv4())
}

/// The empty name counts as one.
fn is_domain(text: &str) -> bool {
    let is_label = |label: &str| !label.is_empty() && label.bytes().all(|b| b.is_ascii_graphic());
    text.is_empty() || text.split('.').all(is_label)
}

/// The two halves of an email address, the first without its quotes and escapes.
fn mailbox(text: &str) -> Option<(String, &str)> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "!#$%&'*+-/=?^_`{|}~.".contains(it);
    let quoted = text.strip_prefix('"');
    let (mut local, mut rest) = (String::new(), quoted.unwrap_or(text).chars());
    let domain = loop {
        local.push(match (rest.next()?, quoted.is_some()) {
            ('@', false) => break rest.as_str(),
            ('"', true) => break rest.as_str().strip_prefix('@')?,
            ('\\', false) => rest.next()?,
            ('\\', true) => rest.next().filter(|it| !"\0\n\r".contains(*it))?,
            (other, false) => is_plain(other).then_some(other)?,
            (other, true) => (!"\0\t\n\r".contains(other)).then_some(other)?,
        });
    };
    let is_sound = quoted.is_some() || !local.split('.').any(str::is_empty);
    (is_sound && is_domain(domain)).then_some((local, domain))
}
