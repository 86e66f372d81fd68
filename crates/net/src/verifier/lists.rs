//! Counts the items of nested lists in DER.
//!
//! x509-parser ends some lists at their first malformed item, and reports no error. Where that would
//! lose part of a name or a constraint, we compare what it has found with this count.

use x509_parser::asn1_rs::{Any, FromDer};

pub const SEQUENCE: &[u8] = &[0x30];
pub const SET: &[u8] = &[0x31];

/// How many items the innermost lists have. `levels` gives the tags that are allowed at each depth.
pub fn count_items(mut der: &[u8], levels: &[&[u8]]) -> Option<usize> {
    let Some((tags, inner)) = levels.split_first() else {
        return Some(1);
    };
    let mut count = 0;
    while let Some(tag) = der.first() {
        let (rest, item) = Any::from_der(der).ok().filter(|_| tags.contains(tag))?;
        count += count_items(item.data, inner)?;
        der = rest;
    }
    Some(count)
}
