//! The names in a certificate's subject, decoded as Go decodes them.

use rustls::CertificateError::{self, BadEncoding};
use x509_parser::asn1_rs::{Any, Class, Oid, Tag, oid};
use x509_parser::oid_registry::{OID_X509_COMMON_NAME, OID_X509_ORGANIZATION_NAME};
use x509_parser::x509::X509Name;

use super::lists::{SEQUENCE, SET, count_items};

/// The attribute that Kubernetes reads a user's UID from.
const KUBERNETES_UID: Oid = oid!(1.3.6.1.4.1.57683.2);

/// What Kubernetes reads from a certificate's subject.
#[derive(Clone, Debug, Default)]
pub struct Subject {
    /// The last one, if there are several. Empty if there is none.
    pub common_name: String,
    /// In the order in which they are listed.
    pub organizations: Vec<String>,
    /// A trusted client has at most one.
    pub uids: Vec<String>,
}

impl Subject {
    /// The subject of a certificate in DER.
    pub fn of(der: &[u8]) -> Result<Self, CertificateError> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).or(Err(BadEncoding))?;
        Self::decode(certificate.subject()).ok_or(BadEncoding)
    }

    /// `None` if any attribute is malformed, or is not text.
    pub(super) fn decode(name: &X509Name) -> Option<Self> {
        let written = count_items(name.as_raw(), &[SEQUENCE, SET, SEQUENCE])?;
        (written == name.iter_attributes().count()).then_some(())?;
        let mut subject = Self::default();
        for attribute in name.iter_attributes() {
            let text = text(attribute.attr_value())?;
            match attribute.attr_type() {
                kind if *kind == OID_X509_COMMON_NAME => subject.common_name = text,
                kind if *kind == OID_X509_ORGANIZATION_NAME => subject.organizations.push(text),
                kind if *kind == KUBERNETES_UID => subject.uids.push(text),
                _ => {}
            }
        }
        Some(subject)
    }
}

fn text(value: &Any) -> Option<String> {
    if value.class() != Class::Universal || value.header.is_constructed() {
        return None;
    }
    let latin1 = |is_allowed: fn(&u8) -> bool| {
        let letters = value.data.iter();
        (letters.map(|byte| is_allowed(byte).then_some(char::from(*byte)))).collect()
    };
    match value.tag() {
        Tag::Utf8String => String::from_utf8(value.data.to_vec()).ok(),
        Tag::T61String => latin1(|_| true),
        Tag::Ia5String => latin1(u8::is_ascii),
        Tag::NumericString => latin1(|byte| byte.is_ascii_digit() || *byte == b' '),
        // The standard has neither * nor &, but certificates in use do.
        Tag::PrintableString => {
            latin1(|byte| byte.is_ascii_alphanumeric() || b" '()+,-./:=?*&".contains(byte))
        }
        Tag::BmpString => {
            let (units, []) = value.data.as_chunks() else {
                return None;
            };
            let units = units.strip_suffix(&[[0, 0]]).unwrap_or(units);
            let letter = |unit: &[u8; 2]| match u16::from_be_bytes(*unit) {
                0xfdd0..=0xfdef | 0xfffe.. => None,
                point => char::from_u32(point.into()),
            };
            units.iter().map(letter).collect()
        }
        _ => None,
    }
}
