//! Who a request says that it comes from.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use http::HeaderMap;
use http::header::AUTHORIZATION;
use serde::{Deserialize, Serialize};
use tidemark_net::Certificate;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::refusal::Refusal;

const AUTHENTICATED: &str = "system:authenticated";
const CREDENTIAL_ID: &str = "authentication.kubernetes.io/credential-id";
/// The attribute of a certificate's subject that Kubernetes reads a user's uid from.
const UID_ATTRIBUTE: &str = "1.3.6.1.4.1.57683.2";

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
}

/// The credential that kube-apiserver would go by.
pub enum Credential {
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
            Certificate::Untrusted(_) => Err(Refusal::Unauthorized),
            Certificate::Trusted(chain) => User::from_certificate(&chain[0]).map(Some),
        };
        match (certified, bearer_token(headers)) {
            (Ok(Some(user)), _) => Ok(Self::Certified(user.into())),
            (_, Some(token)) => Ok(Self::Bearer(token.to_owned())),
            (Ok(None), None) => Ok(Self::Anonymous),
            (Err(refusal), None) => Err(refusal),
        }
    }
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let mut words = headers.get(AUTHORIZATION)?.to_str().ok()?.trim().split(' ');
    let (scheme, token) = (words.next()?, words.next()?);
    (scheme.eq_ignore_ascii_case("bearer") && !token.is_empty()).then_some(token)
}

impl User {
    fn from_certificate(der: &[u8]) -> Result<Self, Refusal> {
        let (_, certificate) = X509Certificate::from_der(der).or(Err(Refusal::Unauthorized))?;
        // A connection can outlast its certificate.
        if !certificate.validity().is_valid() {
            return Err(Refusal::Unauthorized);
        }
        // A header loses the white space around its value, which would make "admin " into "admin".
        let fits_a_header = |text: &&str| text.trim() == *text && !text.contains(char::is_control);
        let text = |attribute: &x509_parser::x509::AttributeTypeAndValue| {
            let text = attribute.as_str().ok().filter(fits_a_header);
            text.map(str::to_owned).ok_or(Refusal::Unauthorized)
        };
        let subject = certificate.subject();
        let name = subject.iter_common_name().last().map(text).transpose()?;
        let name = name
            .filter(|name| !name.is_empty())
            .ok_or(Refusal::Unauthorized)?;
        let mut groups: Vec<_> =
            (subject.iter_organization().map(text)).collect::<Result<_, _>>()?;
        let is_classed =
            |group: &String| group == AUTHENTICATED || group == "system:unauthenticated";
        if name != "system:anonymous" && !groups.iter().any(is_classed) {
            groups.push(AUTHENTICATED.into());
        }
        let mut attributes = subject.iter_attributes();
        let uid = attributes.find(|found| found.attr_type().to_id_string() == UID_ATTRIBUTE);
        let mut credential_id = String::from("X509SHA256=");
        for byte in digest(&SHA256, der).as_ref() {
            write!(credential_id, "{byte:02x}").expect("a string takes any write");
        }
        Ok(Self {
            name,
            uid: uid.map(text).transpose()?.unwrap_or_default(),
            groups,
            extra: [(CREDENTIAL_ID.into(), vec![credential_id])].into(),
        })
    }
}
