//! Puts several groups into one certificate.
//!
//! Each group is an organization of the subject, but rcgen keeps only one value of each attribute. So it
//! is given a stand-in attribute for each role, which is renamed both in what is signed and in the result.

use rcgen::{
    Certificate, DistinguishedName, DnType, Error, KeyPair, PublicKeyData, SignatureAlgorithm,
    SigningKey,
};

use crate::Role;

/// The last number of the attribute 2.5.4.10.
const ORGANIZATION: u8 = 10;
/// X.520 has no such attributes, and their numbers take one byte too, so no length changes.
const FIRST_STAND_IN: u8 = 120;

pub fn add(subject: &mut DistinguishedName, role: Role) {
    let stand_in = vec![2, 5, 4, (FIRST_STAND_IN + role as u8).into()];
    subject.push(DnType::CustomDnType(stand_in), role.group());
}

/// The text of a certificate that a [`Signer`] has signed.
pub fn to_pem(certificate: &Certificate) -> String {
    let block = pem::Pem::new("CERTIFICATE", renamed(certificate.der()));
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&block, lines)
}

fn renamed(der: &[u8]) -> Vec<u8> {
    let mut der = der.to_vec();
    for role in Role::ALL {
        // In DER: the attribute's identifier, and then the tag and the length of a UTF8String.
        let (group, stand_in) = (role.group().as_bytes(), FIRST_STAND_IN + role as u8);
        let attribute = [&[6, 3, 0x55, 4, stand_in, 12, group.len() as u8], group].concat();
        if let Some(at) = der.windows(attribute.len()).position(|it| it == attribute) {
            der[at + 4] = ORGANIZATION;
        }
    }
    der
}

/// An authority's key.
pub struct Signer(pub KeyPair);

impl SigningKey for Signer {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0.sign(&renamed(message))
    }
}

impl PublicKeyData for Signer {
    fn der_bytes(&self) -> &[u8] {
        self.0.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.0.algorithm()
    }
}
