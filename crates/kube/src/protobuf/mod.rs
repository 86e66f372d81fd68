//! Kubernetes' protobuf: checking a stored value, finding things in it, writing it out with a
//! revision spliced in, and converting it to and from JSON.
//!
//! A value is the bytes `k8s\0` and an envelope, which names the kind and holds the object. What
//! an object's field numbers mean is in [`schema`], a table generated from Kubernetes' Go types.

mod check;
mod conform;
mod convertible;
pub(crate) mod envelope;
mod extract;
pub(crate) mod former_nulls;
mod from_json;
mod layout;
mod quantity;
mod routes;
mod schema;
mod to_json;
pub(crate) mod wire;

pub(crate) use conform::{KeepsMember, UnknownMembers, conform};
pub(crate) use extract::{decode, decode_layout, identity};
pub(crate) use from_json::from_json;
pub(crate) use layout::Layout;
pub(crate) use routes::Routes;
pub(crate) use schema::{MemberRule, MessageId, PatchStrategy};
pub(crate) use to_json::{checked_to_json, to_json};

/// Why an object cannot be converted without loss.
///
/// It is boxed, so that the outcome of each small step of a conversion fits in a register.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mismatch(Box<Cause>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Cause {
    /// The members that lead to the problem, innermost first.
    path: Vec<&'static str>,
    problem: String,
}

impl Mismatch {
    #[cold]
    pub(crate) fn new(problem: impl ToString) -> Self {
        Self(Box::new(Cause {
            path: Vec::new(),
            problem: problem.to_string(),
        }))
    }

    #[cold]
    pub(crate) fn within(mut self, member: &'static str) -> Self {
        self.0.path.extend(Some(member).filter(|it| !it.is_empty()));
        self
    }
}

impl From<crate::Defect> for Mismatch {
    fn from(defect: crate::Defect) -> Self {
        Self::new(defect)
    }
}

impl std::fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let path: Vec<_> = self.0.path.iter().rev().copied().collect();
        match path.join(".").as_str() {
            "" => formatter.write_str(&self.0.problem),
            path => write!(formatter, "at {path}, {}", self.0.problem),
        }
    }
}
