//! Certificates as the fuzzer describes them, and their DER. Any part can be damaged before it is signed.

#[path = "edit.rs"]
mod edit;

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use edit::Edit;

const BOOLEAN: u8 = 0x01;
const INTEGER: u8 = 0x02;
const BIT_STRING: u8 = 0x03;
const OCTET_STRING: u8 = 0x04;
const OID: u8 = 0x06;
const UTF8_STRING: u8 = 0x0c;
const UTC_TIME: u8 = 0x17;
const SEQUENCE: u8 = 0x30;
const SET: u8 = 0x31;

static KEYS: LazyLock<[Ed25519KeyPair; 8]> = LazyLock::new(|| {
    std::array::from_fn(|n| Ed25519KeyPair::from_seed_unchecked(&[n as u8; 32]).unwrap())
});

#[derive(Debug, Arbitrary)]
pub struct Certificate<'a> {
    name: u8,
    key: u8,
    flaw: Option<Flaw<'a>>,
    extensions: Vec<(Extension<'a>, bool)>,
}

#[derive(Debug, Arbitrary)]
enum Flaw<'a> {
    Version1,
    Expired,
    NotValidYet,
    OtherIssuer { name: u8, key: u8 },
    Damaged(Vec<Edit<'a>>),
}

#[derive(Debug, Arbitrary)]
enum Extension<'a> {
    Authority {
        path_length: Option<u8>,
    },
    NoAuthority,
    KeyUsage(u8),
    ExtendedKeyUsage(Vec<u8>),
    AlternativeNames(Vec<Name>),
    NameConstraints(Vec<Name>, Vec<Name>),
    Policies(Vec<u8>),
    PolicyMappings(Vec<(u8, u8)>),
    PolicyConstraints(Option<u8>, Option<u8>),
    InhibitAnyPolicy(u8),
    /// The last number of 2.5.29.N, and any value.
    Raw(u8, &'a [u8]),
}

/// Texts and addresses are made of few different parts, so that names and constraints often meet.
#[derive(Debug, Arbitrary)]
enum Name {
    Email(Vec<u8>),
    Dns(Vec<u8>),
    Uri(Vec<u8>),
    Address(Vec<u8>),
}

fn element(tag: u8, contents: &[u8]) -> Vec<u8> {
    let digits = contents.len().to_be_bytes();
    let digits = &digits[contents.len().leading_zeros() as usize / 8..];
    match contents.len() {
        short @ ..0x80 => [&[tag, short as u8], contents].concat(),
        _ => [&[tag, 0x80 | digits.len() as u8], digits, contents].concat(),
    }
}

fn tagged(tag: u8, parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    element(tag, &Vec::from_iter(parts).concat())
}

fn sequence(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    tagged(SEQUENCE, parts)
}

fn bits(bytes: &[u8]) -> Vec<u8> {
    element(BIT_STRING, &[&[0], bytes].concat())
}

fn common_name(number: u8) -> Vec<u8> {
    let text = element(UTF8_STRING, &[b'a' + number % 8]);
    sequence([tagged(SET, [sequence([element(OID, &[0x55, 4, 3]), text])])])
}

fn key(number: u8) -> &'static Ed25519KeyPair {
    &KEYS[usize::from(number) % KEYS.len()]
}

impl Certificate<'_> {
    /// Whether it follows RFC 5280's syntax. Go reads some other certificates that we refuse.
    pub fn is_well_formed(&self) -> bool {
        !matches!(self.flaw, Some(Flaw::Damaged(_)))
            && self.extensions.iter().all(|(it, _)| it.is_well_formed())
    }

    pub fn signed(&self, issuer: &Self) -> Vec<u8> {
        let (issuer_name, issuer_key) = match self.flaw {
            Some(Flaw::OtherIssuer { name, key }) => (name, key),
            _ => (issuer.name, issuer.key),
        };
        let years = match self.flaw {
            Some(Flaw::Expired) => [20, 25],
            Some(Flaw::NotValidYet) => [35, 40],
            _ => [20, 40],
        };
        let ed25519 = || sequence([element(OID, &[0x2b, 0x65, 0x70])]);
        let mut fields = vec![
            element(INTEGER, &[1]),
            ed25519(),
            common_name(issuer_name),
            sequence(years.map(|it| element(UTC_TIME, format!("{it}0101000000Z").as_bytes()))),
            common_name(self.name),
            sequence([ed25519(), bits(key(self.key).public_key().as_ref())]),
        ];
        if !matches!(self.flaw, Some(Flaw::Version1)) {
            let extensions = self
                .extensions
                .iter()
                .map(|(it, critical)| it.der(*critical));
            fields.insert(0, tagged(0xa0, [element(INTEGER, &[2])]));
            fields.push(tagged(0xa3, [sequence(extensions)]));
        }
        let mut fields = fields.concat();
        if let Some(Flaw::Damaged(edits)) = &self.flaw {
            edits.iter().for_each(|edit| edit.apply(&mut fields));
        }
        let unsigned = element(SEQUENCE, &fields);
        let signature = bits(key(issuer_key).sign(&unsigned).as_ref());
        sequence([unsigned, ed25519(), signature])
    }
}

impl Extension<'_> {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::ExtendedKeyUsage(all) | Self::Policies(all) => !all.is_empty(),
            Self::AlternativeNames(all) => !all.is_empty(),
            Self::PolicyMappings(all) => !all.is_empty(),
            Self::Raw(..) => false,
            _ => true,
        }
    }

    fn der(&self, is_critical: bool) -> Vec<u8> {
        let yes = || element(BOOLEAN, &[0xff]);
        let count = |tag, count: &Option<u8>| count.map(|it| element(tag, &[it % 4]));
        // 0 stands for any policy.
        let policy = |number: &u8| element(OID, &[0x55, 0x1d, 0x20, number % 4]);
        let usage = |number: &u8| match number % 4 {
            0 => element(OID, &[0x55, 0x1d, 0x25, 0]),
            number => element(OID, &[0x2b, 6, 1, 5, 5, 7, 3, number]),
        };
        let subtrees = |tag, names: &[Name]| {
            (!names.is_empty()).then(|| tagged(tag, names.iter().map(|it| sequence([it.der()]))))
        };
        let present = |parts: [Option<Vec<u8>>; 2]| sequence(parts.into_iter().flatten());
        let (number, value) = match self {
            Self::Authority { path_length } => {
                (19, present([Some(yes()), count(INTEGER, path_length)]))
            }
            Self::NoAuthority => (19, sequence([])),
            Self::KeyUsage(usages) => (15, bits(&[*usages])),
            Self::ExtendedKeyUsage(all) => (37, sequence(all.iter().map(usage))),
            Self::AlternativeNames(all) => (17, sequence(all.iter().map(Name::der))),
            Self::NameConstraints(permitted, excluded) => (
                30,
                present([subtrees(0xa0, permitted), subtrees(0xa1, excluded)]),
            ),
            Self::Policies(all) => (32, sequence(all.iter().map(|it| sequence([policy(it)])))),
            Self::PolicyMappings(all) => {
                let mapping = |(above, below): &(u8, u8)| sequence([above, below].map(policy));
                (33, sequence(all.iter().map(mapping)))
            }
            Self::PolicyConstraints(require, inhibit) => {
                (36, present([count(0x80, require), count(0x81, inhibit)]))
            }
            Self::InhibitAnyPolicy(after) => (54, element(INTEGER, &[after % 4])),
            Self::Raw(number, value) => (number % 64, value.to_vec()),
        };
        let parts = [element(OID, &[0x55, 0x1d, number])]
            .into_iter()
            .chain(is_critical.then(yes));
        sequence(parts.chain([element(OCTET_STRING, &value)]))
    }
}

impl Name {
    fn der(&self) -> Vec<u8> {
        const TEXTS: &str =
            "a|b|A|.|a.b|*|@|\"|\\|http://|x://|/|:|1|%25|%|[::1]|1.2.3.4|?|#| |-|[|]";
        const QUARTERS: [[u8; 4]; 5] = [
            [0; 4],
            [255; 4],
            [0, 0, 255, 255],
            [255, 0, 0, 0],
            [0, 0, 0, 1],
        ];
        let text = |parts: &[u8]| {
            let part = |number: &u8| {
                TEXTS
                    .split('|')
                    .cycle()
                    .nth(usize::from(number % 32))
                    .unwrap()
            };
            String::from_iter(parts.iter().map(part)).into_bytes()
        };
        match self {
            Self::Email(parts) => element(0x81, &text(parts)),
            Self::Dns(parts) => element(0x82, &text(parts)),
            Self::Uri(parts) => element(0x86, &text(parts)),
            Self::Address(parts) => {
                let quarter =
                    |number: &u8| QUARTERS[usize::from(*number) % QUARTERS.len()].to_vec();
                tagged(0x87, parts.iter().map(quarter))
            }
        }
    }
}
