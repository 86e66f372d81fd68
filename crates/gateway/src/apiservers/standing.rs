//! Decides which of the client authorities that kube-apiserver has published still count.
//!
//! The published list keeps a removed authority until it expires, and a handshake gives only names.
//! So where a name is published for several keys, or for front proxies too, it does not show which
//! key is left for clients. Such a key is *doubted*, and counts only while its probe is accepted.
//! kube-apiserver may fail to publish a namesake. So one in `--ca` raises the same doubt, unless its
//! own probe is refused. And a refused probe counts against any key.

use std::collections::{BTreeMap, BTreeSet};

use rustls::pki_types::CertificateDer;
use tidemark_net::pki::probe_name;
use tidemark_net::{Authorities, Chain};
use tokio::time::Instant;

use super::Subjects;
use super::outer_proxies::signs;

/// An authority, apart from the dates of its certificates.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    subject: Vec<u8>,
    public_key: Vec<u8>,
    /// What messages call it.
    label: String,
}

impl Key {
    pub fn of(der: &CertificateDer) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        let (subject, public_key) = (certificate.subject(), certificate.public_key().raw);
        Some(Self {
            subject: subject.as_raw().to_vec(),
            public_key: public_key.to_vec(),
            label: format!("{subject} ({}.crt)", probe_name(public_key)),
        })
    }
}

/// What kube-apiserver made of a key's probe when it last answered.
#[derive(Clone, Copy)]
pub enum Trial {
    Accepted(Instant),
    Refused,
}

pub type Verdicts = BTreeMap<Key, Trial>;

type Entry = (Key, CertificateDer<'static>);

/// The authorities that kube-apiserver has published for clients.
pub struct PublishedKeys {
    clients: Vec<Entry>,
    proxy_subjects: Subjects,
}

impl PublishedKeys {
    pub fn new(clients: Vec<CertificateDer<'static>>, proxies: &[CertificateDer]) -> Self {
        let with_key = |der| Some((Key::of(&der)?, der));
        let proxies = proxies.iter().filter_map(Key::of);
        Self {
            clients: clients.into_iter().filter_map(with_key).collect(),
            proxy_subjects: proxies.map(|key| key.subject).collect(),
        }
    }

    pub fn is_doubted(&self, key: &Key, in_file: &BTreeSet<Key>, verdicts: &Verdicts) -> bool {
        let is_refused = |other| matches!(verdicts.get(other), Some(Trial::Refused));
        let is_namesake = |other: &Key| other.subject == key.subject && other != key;
        self.proxy_subjects.contains(&key.subject)
            || self.clients.iter().any(|(other, _)| is_namesake(other))
            || in_file.iter().any(|it| is_namesake(it) && !is_refused(it))
    }

    pub fn has_name_of(&self, key: &Key) -> bool {
        self.clients.iter().any(|(it, _)| it.subject == key.subject)
    }

    /// The key that has signed `chain`. If several have, its acceptance proves nothing about either.
    pub fn sole_signer(&self, chain: &Chain, in_file: &[CertificateDer<'static>]) -> Option<Key> {
        let all = self.clients.iter().map(|(_, der)| der).chain(in_file);
        let mut keys = BTreeSet::from_iter(all.filter(|der| signs(der, chain)).filter_map(Key::of));
        keys.pop_first().filter(|_| keys.is_empty())
    }
}

pub struct Standing {
    pub trusted: Authorities,
    /// The doubted keys in `--ca` that have no verdict. Their clients are neither served nor denied.
    pub untried: Authorities,
    /// What messages call those.
    pub untried_labels: BTreeSet<String>,
    /// Whether one of those has no namesake that counts. A rotation begins beside a key that counts,
    /// and must not take every cache out of service.
    pub has_name_without_key: bool,
}

impl Standing {
    pub fn new(
        published: &PublishedKeys,
        named: &Subjects,
        in_file: &BTreeSet<Key>,
        verdicts: &Verdicts,
    ) -> Self {
        let (mut trusted, mut untried): (Vec<&Entry>, Vec<&Entry>) = Default::default();
        for entry @ (key, _) in &published.clients {
            if !named.contains(&key.subject) {
                continue;
            }
            match (
                published.is_doubted(key, in_file, verdicts),
                verdicts.get(key),
            ) {
                (_, Some(Trial::Refused)) => {}
                (false, None) | (_, Some(Trial::Accepted(_))) => trusted.push(entry),
                (true, None) if in_file.contains(key) => untried.push(entry),
                (true, None) => {}
            }
        }
        let authorities = |entries: &[&Entry]| {
            Authorities::new(&Vec::from_iter(entries.iter().map(|(_, der)| der.clone())))
        };
        let has_key = |subject: &[u8]| trusted.iter().any(|(key, _)| key.subject == *subject);
        Self {
            has_name_without_key: untried.iter().any(|(key, _)| !has_key(&key.subject)),
            untried_labels: untried.iter().map(|(key, _)| key.label.clone()).collect(),
            trusted: authorities(&trusted),
            untried: authorities(&untried),
        }
    }
}
