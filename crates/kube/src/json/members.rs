//! Takes valid JSON apart one level at a time, so that all below that level stays byte for byte.

use std::collections::BTreeMap;

use super::{Scanner, write_string};
use crate::decoded::{Defect, Text};

/// The values of an object's members, as JSON. Of a repeated member, the last counts.
pub(crate) type Members<'a> = BTreeMap<Text<'a>, Text<'a>>;

/// `None` if `json` is no object.
pub(crate) fn members(json: &[u8]) -> Option<Members<'_>> {
    let (mut scanner, mut members) = (opened(json, b'{')?, Members::new());
    let passed = scanner.object(|scanner, name| {
        members.insert(name, json[scanner.value()?].into());
        Ok::<_, Defect>(())
    });
    passed.ok().map(|()| members)
}

/// `None` if `json` is no array.
pub(crate) fn elements(json: &[u8]) -> Option<Vec<&[u8]>> {
    let mut elements = Vec::new();
    let passed =
        opened(json, b'[')?.array(|scanner| scanner.value().map(|at| elements.push(&json[at])));
    passed.ok().map(|()| elements)
}

fn opened(json: &[u8], bracket: u8) -> Option<Scanner<'_>> {
    let mut scanner = Scanner::new(json);
    scanner.skips_any_depth = true;
    (scanner.peek() == bracket).then_some(scanner)
}

pub(crate) fn object_of(members: &Members) -> Text<'static> {
    let written = members.iter().map(|(name, value)| {
        let mut member = Vec::new();
        write_string(&mut member, name);
        [&member, &b":"[..], value].concat()
    });
    joined(b"{}", written)
}

pub(crate) fn array_of(elements: Vec<Text>) -> Text<'static> {
    joined(b"[]", elements.into_iter().map(Text::into_owned))
}

fn joined([open, close]: &[u8; 2], parts: impl Iterator<Item = Vec<u8>>) -> Text<'static> {
    let inner = Vec::from_iter(parts).join(&b',');
    [&[*open], &inner[..], &[*close]].concat().into()
}
