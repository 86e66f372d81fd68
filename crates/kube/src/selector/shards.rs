//! Shard selectors: `shardRange(KEY, 'START', 'END')`, joined by `||`.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use super::{MAX_REQUIREMENTS, MAX_SELECTOR_BYTES, Selector};
use crate::collection::Collection;

const UID: &str = "object.metadata.uid";
const NAMESPACE: &str = "object.metadata.namespace";
/// As in Kubernetes. The parentheses of a call count too.
const MAX_DEPTH: usize = 249;

/// Ranges of the hash of one key. The end of a range may be 2^64.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Shards {
    key: &'static str,
    is_by_uid: bool,
    /// In the client's order, since a list repeats them to it.
    ranges: Vec<Range<u128>>,
}

/// 64-bit FNV-1a, which is what Kubernetes places objects by.
pub(crate) fn shard_hash(text: &[u8]) -> u64 {
    text.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}

impl Shards {
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.len() > MAX_SELECTOR_BYTES || text.split("||").count() > MAX_REQUIREMENTS {
            return Err(format!(
                "it may have {MAX_SELECTOR_BYTES} bytes and {MAX_REQUIREMENTS} ranges at most"
            ));
        }
        check_syntax(text.trim())?;
        let terms: Vec<_> = text.split("||").map(term).collect::<Result<_, _>>()?;
        let key = terms[0].0;
        if terms.iter().any(|(other, _)| *other != key) {
            return Err("all shard ranges must use the same field".into());
        }
        Ok(Self {
            key,
            is_by_uid: key == UID,
            ranges: terms.into_iter().map(|(_, range)| range).collect(),
        })
    }

    /// `uid_hash` is `None` if the value could have any uid.
    pub fn contain(&self, collection: &Collection, key: &[u8], uid_hash: Option<u64>) -> bool {
        let hash = match (self.is_by_uid, uid_hash) {
            (true, None) => return true,
            (true, Some(hash)) => hash,
            (false, _) => collection.namespace_hash(key),
        };
        self.ranges.iter().any(|range| range.contains(&hash.into()))
    }
}

impl Collection {
    /// The hash by which a shard selector on the namespace places one of this collection's keys.
    pub fn namespace_hash(&self, key: &[u8]) -> u64 {
        shard_hash(self.name_of(key).namespace)
    }
}

impl Selector {
    /// Whether its `shardSelector` goes by namespace and not by uid, and the hashes that it takes.
    pub fn shard(&self) -> Option<(bool, Vec<RangeInclusive<u64>>)> {
        let shards = self.shards.as_deref()?;
        let inclusive = |range: &Range<u128>| range.start as u64..=(range.end - 1) as u64;
        let hashes = shards.ranges.iter().map(inclusive).collect();
        Some((!shards.is_by_uid, hashes))
    }
}

/// Refuses what Kubernetes' CEL parser does, and [`term`] would overlook.
fn check_syntax(text: &str) -> Result<(), String> {
    const UNMATCHED: &str = "its parentheses do not match";
    let mut depth = 0;
    for character in text.chars() {
        match character {
            '(' if depth == MAX_DEPTH => {
                return Err(format!("its parentheses may nest {MAX_DEPTH} deep at most"));
            }
            '(' => depth += 1,
            ')' => depth = depth.checked_sub(1).ok_or(UNMATCHED)?,
            _ if character.is_whitespace() && !character.is_ascii_whitespace() => {
                return Err(format!("{character:?} is not allowed as white space"));
            }
            _ => {}
        }
    }
    (depth == 0).then_some(()).ok_or_else(|| UNMATCHED.into())
}

fn term(text: &str) -> Result<(&'static str, Range<u128>), String> {
    // With `||` the only operator, parentheses around terms change nothing.
    let call = text.trim_start_matches(|c: char| c == '(' || c.is_whitespace());
    let arguments = call
        .strip_prefix("shardRange")
        .and_then(|rest| rest.trim_start().strip_prefix('(')?.split_once(')'))
        .filter(|(_, after)| after.chars().all(|c| c == ')' || c.is_whitespace()))
        .map(|(arguments, _)| arguments.split(',').map(str::trim).collect::<Vec<_>>());
    let Some(&[key, start, end]) = arguments.as_deref() else {
        return Err(format!(
            "{:?} is not shardRange(FIELD, 'START', 'END')",
            text.trim()
        ));
    };
    let key = [UID, NAMESPACE]
        .into_iter()
        .find(|known| *known == key)
        .ok_or_else(|| format!("unsupported field path {key:?}; supported: {UID}, {NAMESPACE}"))?;
    match bound(start)?..bound(end)? {
        range if range.is_empty() => {
            Err(format!("the start {start} must be less than the end {end}"))
        }
        range => Ok((key, range)),
    }
}

fn bound(literal: &str) -> Result<u128, String> {
    let unquoted = |quote| literal.strip_prefix(quote)?.strip_suffix(quote);
    let is_hex = |digits: &str| {
        digits
            .bytes()
            .all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
    };
    unquoted('\'')
        .or_else(|| unquoted('"'))
        .and_then(|text| text.strip_prefix("0x"))
        .filter(|digits| (digits.len() == 16 && is_hex(digits)) || *digits == "10000000000000000")
        .and_then(|digits| u128::from_str_radix(digits, 16).ok())
        .ok_or_else(|| {
            format!("the bound {literal} must be '0x' and 16 lower-case digits, or '0x10000000000000000'")
        })
}

impl fmt::Display for Shards {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let term = |Range { start, end }: &Range<u128>| {
            format!("shardRange({}, '0x{start:016x}', '0x{end:016x}')", self.key)
        };
        formatter.write_str(
            &self
                .ranges
                .iter()
                .map(term)
                .collect::<Vec<_>>()
                .join(" || "),
        )
    }
}
