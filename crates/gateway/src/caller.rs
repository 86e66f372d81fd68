//! Who a request says that it comes from.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::HeaderMap;
use http::header::AUTHORIZATION;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidemark_net::{Chain, FlowId, Identity, Priority, Role, Subject};

use crate::refusal::Refusal;
use crate::rights::BoundObject;

const ANONYMOUS: &str = "system:anonymous";
const AUTHENTICATED: &str = "system:authenticated";
pub const CREDENTIAL_ID: &str = "authentication.kubernetes.io/credential-id";

/// An authenticated user, in the shape of Kubernetes' `UserInfo`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct User {
    #[serde(rename = "username")]
    pub name: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub uid: String,
    pub groups: Vec<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub extra: BTreeMap<String, Vec<String>>,
    /// If the cache has verified the user's token itself, the objects that it is good only with.
    #[serde(skip)]
    pub bound_to: Vec<BoundObject>,
}

/// What a caller's certificate is worth at one moment.
pub enum Certificate<'a> {
    Absent,
    Trusted(&'a Chain),
    Untrusted,
}

/// The credential that kube-apiserver would go by.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Credential {
    /// Named by a certificate, or by a front proxy that has one.
    Certified(Arc<User>),
    /// A bearer token, not yet reviewed.
    Bearer(String),
    /// Only kube-apiserver knows whether it takes anonymous callers, and on which paths.
    Anonymous,
}

impl Credential {
    /// As in kube-apiserver, a good certificate wins over a token, and a bad one fails the request
    /// unless there is a token.
    pub fn of(certificate: &Certificate, headers: &HeaderMap) -> Result<Self, Refusal> {
        let certified = match certificate {
            Certificate::Absent => Ok(None),
            Certificate::Untrusted => Err(Refusal::Unauthorized),
            Certificate::Trusted(chain) => User::from_certificate(chain.leaf()).map(Some),
        };
        match (certified, bearer_token(headers)) {
            (Ok(Some(user)), _) => Ok(Self::Certified(user.into())),
            (_, Some(token)) => Ok(Self::Bearer(token.to_owned())),
            (Ok(None), None) => Ok(Self::Anonymous),
            (Err(refusal), None) => Err(refusal),
        }
    }

    /// Under which its requests to kube-apiserver wait. kube-apiserver's flow control may hold those of
    /// all service accounts of a namespace, so a token's kind is the namespace that it claims. A false
    /// claim holds no seat for long, because kube-apiserver refuses a bad token before it queues anything.
    pub fn flow(&self) -> FlowId {
        let name = match self {
            Self::Certified(user) => return user.identity().flow(),
            Self::Bearer(token) => token,
            Self::Anonymous => ANONYMOUS,
        };
        let namespace = self.claimed_namespace();
        let claimed = Identity {
            name,
            groups: namespace.as_slice(),
        };
        claimed.flow().or_priority(Priority::UNVERIFIED)
    }

    /// The namespace of the service account that a token says it is for. Nothing is verified.
    fn claimed_namespace(&self) -> Option<String> {
        let Self::Bearer(token) = self else {
            return None;
        };
        Some(claimed_account(token)?.1)
    }
}

/// The user name and the namespace of the service account that a token says it is for.
fn claimed_account(token: &str) -> Option<(String, String)> {
    let claims = URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    let claims: Value = serde_json::from_slice(&claims).ok()?;
    let name = claims["sub"].as_str()?;
    let (namespace, _) = name
        .strip_prefix("system:serviceaccount:")?
        .split_once(':')?;
    Some((name.into(), namespace.into()))
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let mut words = headers.get(AUTHORIZATION)?.to_str().ok()?.trim().split(' ');
    let (scheme, token) = (words.next()?, words.next()?);
    (scheme.eq_ignore_ascii_case("bearer") && !token.is_empty()).then_some(token)
}

impl User {
    pub fn identity(&self) -> Identity<'_> {
        Identity {
            name: &self.name,
            groups: &self.groups,
        }
    }

    /// The service account that a request's token says it is for. Nothing is verified.
    pub fn claimed_in(headers: &HeaderMap) -> Option<Self> {
        let (name, namespace) = claimed_account(bearer_token(headers)?)?;
        let all = "system:serviceaccounts";
        let groups = vec![all.into(), format!("{all}:{namespace}")];
        Some(
            Self {
                name,
                groups,
                ..Self::default()
            }
            .authenticated(),
        )
    }

    /// kube-apiserver allows this group everything, without asking any authorizer.
    pub fn is_administrator(&self) -> bool {
        self.groups.iter().any(|it| it == Role::Admin.group())
    }

    pub fn is_anonymous(&self) -> bool {
        self.name == ANONYMOUS
    }

    /// A front proxy can also name a caller whom it has not authenticated.
    pub fn is_authenticated(&self) -> bool {
        !self.is_anonymous() && self.groups.iter().any(|group| group == AUTHENTICATED)
    }

    fn from_certificate(der: &[u8]) -> Result<Self, Refusal> {
        let Subject {
            common_name: name,
            organizations: groups,
            mut uids,
        } = Subject::of(der).or(Err(Refusal::Unauthorized))?;
        // A header loses the white space around its value, which would make "admin " into "admin".
        let fits_a_header = |text: &String| text.trim() == text && !text.contains(char::is_control);
        let all_fit = (groups.iter().chain(&uids).chain([&name])).all(fits_a_header);
        if name.is_empty() || !all_fit {
            return Err(Refusal::Unauthorized);
        }
        let mut credential_id = String::from("X509SHA256=");
        for byte in digest(&SHA256, der).as_ref() {
            write!(credential_id, "{byte:02x}").expect("a string takes any write");
        }
        let user = Self {
            name,
            uid: uids.pop().unwrap_or_default(),
            groups,
            extra: [(CREDENTIAL_ID.into(), vec![credential_id])].into(),
            bound_to: Vec::new(),
        };
        Ok(user.authenticated())
    }

    /// Adds the group that kube-apiserver gives to everyone whom it has authenticated.
    pub fn authenticated(mut self) -> Self {
        let is_classed =
            |group: &String| group == AUTHENTICATED || group == "system:unauthenticated";
        if self.name != ANONYMOUS && !self.groups.iter().any(is_classed) {
            self.groups.push(AUTHENTICATED.into());
        }
        self
    }
}
