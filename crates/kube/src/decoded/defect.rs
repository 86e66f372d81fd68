//! Why a stored value cannot be served.

use std::sync::Arc;

use super::findings::Summary;
use crate::json::MAX_NESTING;

/// A value that is not the object that its key names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Malformed {
    /// What is wrong with it.
    pub defect: Defect,
    pub(super) last_good: LastGood,
}

/// The last version of a malformed value's key that could be served.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum LastGood {
    Known(Summary),
    /// There has been none.
    None,
    /// It cannot be had, so it could have had any labels and fields.
    Unknown,
}

impl Malformed {
    /// Those of the last good version and its own. If there is only one, that comes first.
    pub(super) fn summaries(&self) -> (Option<&Summary>, Option<&Summary>) {
        let own = match &self.defect {
            Defect::OtherObject(other) => Some(&other.summary),
            _ => None,
        };
        match &self.last_good {
            LastGood::Known(summary) => (Some(summary), own),
            LastGood::None | LastGood::Unknown => (own, None),
        }
    }
}

/// What is wrong with a malformed value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Defect {
    /// It starts neither like a JSON object nor like one of Kubernetes' other encodings.
    #[error("it is not a JSON object")]
    NotAnObject,
    /// It breaks JSON's grammar at this offset.
    #[error("it is not valid JSON at byte {0}")]
    Syntax(u32),
    /// It holds invalid UTF-8, or escapes half of a surrogate pair, at this offset. Decoding mends
    /// that in a stored value, so this is only ever said of JSON that is embedded in protobuf.
    #[error("it is not valid Unicode at byte {0}")]
    Unicode(u32),
    /// It is nested more than [`MAX_NESTING`] deep.
    #[error("it is nested more than {MAX_NESTING} deep")]
    TooDeep,
    /// There is nowhere to put its `resourceVersion`.
    #[error("its metadata is not a JSON object")]
    Metadata,
    /// It is JSON whose owner cannot be told. This is the path of the owner's field.
    #[error("its {0}, or a member on the way there, has the wrong type")]
    OwnerType(Arc<String>),
    /// It is a [partial object](super::Decoded::is_partial), in the place of one that had an owner.
    #[error("it has no spec, and replaces an object that had an owner")]
    NoSpec,
    /// The same, in the place of a version that is gone or cannot be read.
    #[error("it has no spec, and may replace an object that had an owner")]
    NoSpecNorPast,
    /// It lies among the pods, and is of another kind: in protobuf, or in JSON with no labels and none
    /// of their fields, such as a `List` or a `Status`.
    #[error("its kind is not Pod")]
    NotAPod,
    /// It starts like Kubernetes' protobuf, but is cut short or does not fit its kind.
    #[error("it is not valid protobuf for its kind")]
    Protobuf,
    /// It names another `apiVersion` or `kind` than its collection, or another name or namespace
    /// than its key. Or its name or a label is not a string.
    #[error(transparent)]
    OtherObject(Box<OtherObject>),
}

/// An object that informers would drop without a word, or take for another, if it were sent to them.
/// It keeps its labels and fields, so that those who select it get an error and not a short list.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{problem}")]
pub struct OtherObject {
    pub(super) problem: String,
    pub(super) summary: Summary,
    /// Whether its name or a label is not a string.
    pub(super) has_wrong_type: bool,
}

/// A Kubernetes storage encoding that is not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForeignEncoding {
    /// Protobuf, in a collection whose kind and version are not in the schema table.
    #[error("protobuf, which is read only for the kinds and versions built into Kubernetes")]
    Protobuf,
    /// kube-apiserver's option for custom resources.
    #[error("CBOR, and only JSON and protobuf are read")]
    Cbor,
    /// Any encoding, encrypted at rest.
    #[error("encrypted data, and only JSON and protobuf are read")]
    Encrypted,
    /// Behind a gateway, any value that does not parse. kube-apiserver reads more than we do.
    #[error("data that the cache cannot parse")]
    Unparsed,
}
