//! All that is known about JSON as a storage encoding: checking it, finding things in it, and
//! writing it out with a revision spliced in.

mod extract;
mod layout;
mod members;
mod paths;
mod repair;
mod scanner;
mod stored_crd;

pub(crate) use extract::{decode, read_fields};
pub(crate) use layout::{Layout, write_revision, write_type};
pub(crate) use members::{elements, members};
pub(crate) use paths::{MAX_NODES, PathTree};
pub use scanner::MAX_NESTING;
pub(crate) use scanner::Scanner;

use std::ops::Range;

use crate::decoded::{Defect, Identity};

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Where the value at `path` lies in valid JSON. Of a repeated member, the last counts.
pub(crate) fn member_at(json: &[u8], path: &[&str]) -> Option<Range<usize>> {
    let mut scanner = Scanner::new(json);
    scanner.skips_any_depth = true;
    scanner.at = usize::from(json.starts_with(BYTE_ORDER_MARK)) * BYTE_ORDER_MARK.len();
    let Some((last, outer)) = path.split_last() else {
        return scanner.value().ok();
    };
    if !outer.is_empty() {
        scanner.at = member_at(json, outer)?.start;
    }
    let mut found = None;
    if scanner.peek() == b'{' {
        let passed = scanner.object(|scanner, name| {
            let value = scanner.value()?;
            if *name == *last.as_bytes() {
                found = Some(value);
            }
            Ok::<_, Defect>(())
        });
        passed.ok()?;
    }
    found
}

/// What `json` says of itself, however deep it nests. It says nothing if it is not valid.
pub(crate) fn identity(json: &[u8]) -> Identity {
    let text_at = |path: &[&str]| {
        let text = member_at(json, path).map(|at| serde_json::from_slice::<String>(&json[at]));
        text.and_then(Result::ok).unwrap_or_default().into_bytes()
    };
    Identity {
        api_version: text_at(&["apiVersion"]),
        kind: text_at(&["kind"]),
        namespace: text_at(&["metadata", "namespace"]),
        name: text_at(&["metadata", "name"]),
        uid: text_at(&["metadata", "uid"]),
    }
}

/// Appends `value` as JSON.
pub(crate) fn write(out: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("plain data always serializes into a Vec");
}

/// Appends `text` as a JSON string. As in Go, each byte that is not UTF-8 becomes U+FFFD.
pub(crate) fn write_string(out: &mut Vec<u8>, text: &[u8]) {
    if is_plain(text) {
        out.push(b'"');
        out.extend_from_slice(text);
        out.push(b'"');
    } else {
        write(out, &repair::lossy(text));
    }
}

/// Whether `text` is ASCII that needs no escapes. Most texts are short, so it tests words, of which the
/// last overlaps the one before.
fn is_plain(text: &[u8]) -> bool {
    const ONES: u64 = u64::MAX / 0xff;
    // Each sets the top bit of some byte exactly if there is such a byte among ASCII ones.
    let below = |word: u64, byte: u8| word.wrapping_sub(ONES * u64::from(byte));
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    let flaws = |word: [u8; 8]| {
        let word = u64::from_le_bytes(word);
        word | below(word, b' ') | equal(word, b'"') | equal(word, b'\\')
    };
    let last = match (text.last_chunk(), text) {
        (Some(&last), _) => last,
        (None, &[a, b, c, d, ..]) => [
            a,
            b,
            c,
            d,
            d,
            text[text.len() - 3],
            text[text.len() - 2],
            text[text.len() - 1],
        ],
        (None, &[a, ..]) => [a, a, a, a, a, a, text[text.len() / 2], text[text.len() - 1]],
        (None, []) => return true,
    };
    let words = text.as_chunks().0.iter();
    words.fold(flaws(last), |all, &word| all | flaws(word)) & (ONES * 0x80) == 0
}

/// How many lines a text has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Lines {
    #[default]
    One,
    Several,
}

/// Fails unless `text` is exactly one JSON value.
pub(crate) fn require_one_value(text: &[u8]) -> Result<Lines, Defect> {
    require_utf8(text)?;
    let mut scanner = Scanner::new(text);
    scanner.skip()?;
    scanner.finish()?;
    Ok(match scanner.multiline {
        true => Lines::Several,
        false => Lines::One,
    })
}

fn require_utf8(text: &[u8]) -> Result<(), Defect> {
    if !text.is_ascii() {
        str::from_utf8(text).map_err(|error| Defect::Unicode(error.valid_up_to() as u32))?;
    }
    Ok(())
}

#[test]
fn every_byte_that_needs_care_is_seen_at_every_place_in_a_text() {
    for (length, byte) in (1..26).flat_map(|length| (0..=255).map(move |byte| (length, byte))) {
        for place in 0..length {
            let mut text = vec![b' '; length];
            text[place] = byte;
            let expected = matches!(byte, b' '..0x80) && !b"\"\\".contains(&byte);
            assert_eq!(is_plain(&text), expected, "{text:?}");
        }
    }
}
