//! Certificate policies (RFC 5280, 6.1).
//!
//! Nobody here asks for a particular policy. So they matter only if a certificate demands that
//! some policy hold all along the path, and for that the last level of the RFC's tree is enough.

use std::collections::{BTreeMap, BTreeSet};

use rustls::CertificateError;
use x509_parser::extensions::ParsedExtension;

use super::certificate::Parsed;
use super::{other, require};

/// A policy's identifier, in DER.
type Policy = Vec<u8>;
/// 2.5.29.32.0, which stands for every policy.
const ANY: &[u8] = &[0x55, 0x1d, 0x20, 0x00];

/// What one certificate says about policies.
#[derive(Debug, Default)]
pub struct Policies {
    asserted: BTreeSet<Policy>,
    /// For a policy of the issuer, those that stand for it further down.
    mappings: BTreeMap<Policy, BTreeSet<Policy>>,
    // Each is a number of certificates further down, after which the rule applies.
    require_after: Option<u32>,
    inhibit_mapping_after: Option<u32>,
    inhibit_any_after: Option<u32>,
}

impl Policies {
    /// `None` unless it is a well-formed extension about policies.
    pub fn read(&mut self, extension: &ParsedExtension) -> Option<()> {
        match extension {
            ParsedExtension::CertificatePolicies(policies) => {
                let ids = policies.iter().map(|policy| policy.policy_id.as_bytes());
                self.asserted = ids.map(Vec::from).collect();
                (self.asserted.len() == policies.len()).then_some(())?;
            }
            ParsedExtension::PolicyMappings(all) => {
                for mapping in &all.mappings {
                    let above = mapping.issuer_domain_policy.as_bytes().into();
                    let below = mapping.subject_domain_policy.as_bytes().into();
                    self.mappings.entry(above).or_default().insert(below);
                }
            }
            ParsedExtension::PolicyConstraints(constraints) => {
                self.require_after = constraints.require_explicit_policy;
                self.inhibit_mapping_after = constraints.inhibit_policy_mapping;
            }
            ParsedExtension::InhibitAnyPolicy(inhibit) => {
                self.inhibit_any_after = Some(inhibit.skip_certs);
            }
            _ => return None,
        }
        Some(())
    }
}

/// `path` runs from the leaf to the root, whose own policies do not count.
pub fn check(path: &[&Parsed]) -> Result<(), CertificateError> {
    let refusal = || other("it lacks a certificate policy that a signer demands");
    let [mut until_required, mut until_no_mapping, mut until_no_any] = [u32::MAX; 3];
    // The policies that the next certificate can carry on.
    let mut expected = BTreeSet::from([ANY.to_vec()]);
    let mut is_unbroken = true;
    for (level, certificate) in path.iter().enumerate().rev().skip(1) {
        let (own, is_leaf) = (&certificate.policies, level == 0);
        is_unbroken &= !own.asserted.is_empty();
        let is_expected = |policy: &&Policy| {
            *policy != ANY && (expected.contains(*policy) || expected.contains(ANY))
        };
        let mut valid: BTreeSet<_> = own.asserted.iter().filter(is_expected).cloned().collect();
        let may_use_any = until_no_any > 0 || (!is_leaf && certificate.is_self_issued());
        if may_use_any && own.asserted.contains(ANY) {
            valid.append(&mut expected);
        }
        if is_leaf {
            let is_required = until_required <= 1 || own.require_after == Some(0);
            return require(!is_required || !valid.is_empty(), refusal);
        }

        expected = valid.clone();
        expected.retain(|policy| !own.mappings.contains_key(policy));
        for (above, below) in own.mappings.iter().filter(|_| until_no_mapping > 0) {
            let maps_any = above == ANY || below.contains(ANY);
            require(!(maps_any && is_unbroken), refusal)?;
            if valid.contains(above) || valid.contains(ANY) {
                expected.extend(below.iter().cloned());
            }
        }
        let step = u32::from(!certificate.is_self_issued());
        for (counter, limit) in [
            (&mut until_required, own.require_after),
            (&mut until_no_mapping, own.inhibit_mapping_after),
            (&mut until_no_any, own.inhibit_any_after),
        ] {
            *counter = counter.saturating_sub(step).min(limit.unwrap_or(u32::MAX));
        }
    }
    Ok(())
}
