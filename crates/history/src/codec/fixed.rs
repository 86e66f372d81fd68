//! The bases that are shipped in the program, and the choice of one for a value.
//!
//! `scripts/recorder/train_bases.py` made them from objects of our own, so they hold nobody's data.

use std::sync::OnceLock;

use super::Base;

/// Each name gives two bases: one for protobuf, and then one for JSON.
macro_rules! texts {
    ($($name:literal),*) => {
        [$(
            include_bytes!(concat!("bases/", $name, "-protobuf.bin")),
            include_bytes!(concat!("bases/", $name, "-json.bin")),
        )*]
    };
}

/// A code names one of these by its position, counted from 1. Files hold such codes, so a released base
/// must never change or move. New ones go at the end, with a new protocol and a new version of the files.
const TEXTS: [&[u8]; 14] = texts![
    "other",
    "pod",
    "lease",
    "node",
    "service",
    "endpoint-slice",
    "controller"
];

/// How Kubernetes begins a value in protobuf, up to the length of its type.
const PROTOBUF_START: &[u8] = b"k8s\0\x0a";
const JSON_KIND: &[u8] = br#""kind":""#;
/// Kubernetes writes nothing before the kind but the API version.
const JSON_KIND_WITHIN: usize = 64;

/// How many of the fixed bases a reader knows. It is sent no code that names a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KnownBases(u8);

impl KnownBases {
    /// Those of 0.7.0.
    pub const NONE: Self = Self(0);
    /// Those of this release.
    pub const ALL: Self = Self(TEXTS.len() as u8);

    pub(crate) fn includes(self, base: &Base) -> bool {
        base.number() <= self.0
    }
}

/// A later release knows all that this one does.
impl From<u32> for KnownBases {
    fn from(count: u32) -> Self {
        Self(count.min(Self::ALL.0.into()) as u8)
    }
}

impl From<KnownBases> for u32 {
    fn from(known: KnownBases) -> Self {
        known.0.into()
    }
}

impl Base {
    /// The fixed base with this number. Number 0 is the empty base.
    pub fn fixed(number: u8) -> Option<&'static Self> {
        static BASES: [OnceLock<Base>; TEXTS.len() + 1] = [const { OnceLock::new() }; _];
        let position = usize::from(number);
        let text = || position.checked_sub(1).map_or(&[][..], |it| TEXTS[it]);
        Some((BASES.get(position)?).get_or_init(|| Self::numbered(number, text())))
    }

    /// The base for the kind and the encoding that `value` itself names, or else the empty one if the
    /// reader does not know that. A wrong guess costs only room.
    pub(crate) fn for_value(value: &[u8], known: KnownBases) -> &'static Self {
        let number = match value.strip_prefix(PROTOBUF_START) {
            Some(rest) => protobuf_number(protobuf_kind(rest)),
            None => protobuf_number(json_kind(value)) + 1,
        };
        let base = Self::fixed(number).filter(|base| known.includes(base));
        base.unwrap_or_else(|| Self::empty())
    }
}

fn protobuf_number(kind: Option<&[u8]>) -> u8 {
    match kind.unwrap_or_default() {
        b"Pod" => 3,
        b"Lease" => 5,
        b"Node" => 7,
        b"Service" => 9,
        b"EndpointSlice" => 11,
        b"CronJob" | b"DaemonSet" | b"Deployment" | b"Job" | b"ReplicaSet" | b"StatefulSet" => 13,
        _ => 1,
    }
}

/// `envelope` begins with the length of a message whose fields are the API version and the kind.
fn protobuf_kind(envelope: &[u8]) -> Option<&[u8]> {
    let [_, 0x0a, version_length, rest @ ..] = envelope else {
        return None;
    };
    let [0x12, kind_length, rest @ ..] = rest.get(usize::from(*version_length)..)? else {
        return None;
    };
    rest.get(..usize::from(*kind_length))
}

fn json_kind(value: &[u8]) -> Option<&[u8]> {
    let mut starts = value.windows(JSON_KIND.len()).take(JSON_KIND_WITHIN);
    let rest = &value[starts.position(|it| it == JSON_KIND)? + JSON_KIND.len()..];
    rest.split(|&byte| byte == b'"').next()
}
