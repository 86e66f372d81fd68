//! A CRD's `pattern` is a regular expression of Go's, and the library would take it for JavaScript's.
//! Rust's are nearly the same as Go's, and also take linear time whatever the pattern.

use jsonschema::{Keyword, ValidationError};
use regex::Regex;
use serde_json::Value;

pub(super) struct GoPattern {
    written: String,
    regex: Regex,
}

impl GoPattern {
    pub const KEYWORD: &str = "goPattern";

    pub fn new(written: &str) -> Option<Self> {
        let regex = Regex::new(&in_rusts_syntax(written)).ok()?;
        let written = written.into();
        Some(Self { written, regex })
    }
}

impl<'a> Keyword<'a> for GoPattern {
    fn validate(&self, value: &'a Value) -> Result<(), ValidationError<'a>> {
        match self.is_valid(value) {
            true => Ok(()),
            false => Err(ValidationError::custom(format!("match '{}'", self.written))),
        }
    }

    fn is_valid(&self, value: &'a Value) -> bool {
        value.as_str().is_none_or(|text| self.regex.is_match(text))
    }
}

/// In Go, `\d`, `\s` and `\w` are ASCII, and several signs are literal that mean something in Rust.
fn in_rusts_syntax(mut rest: &str) -> String {
    let (mut out, mut class_start) = (String::new(), None);
    while let Some(character) = rest.chars().next() {
        rest = &rest[character.len_utf8()..];
        match (character, rest.chars().next()) {
            ('\\', Some('p' | 'P' | 'x'))
                if rest[1..].starts_with('{')
                    && let Some((name, after)) = rest.split_once('}') =>
            {
                // Go also negates a class inside its braces.
                out += &match name.split_once("{^") {
                    Some(("p", class)) => format!("\\P{{{class}}}"),
                    Some(("P", class)) => format!("\\p{{{class}}}"),
                    _ => format!("\\{name}}}"),
                };
                rest = after;
            }
            ('\\', Some('Q')) => {
                let (literal, after) = rest[1..].split_once("\\E").unwrap_or((&rest[1..], ""));
                out += &regex::escape(literal);
                rest = after;
            }
            ('\\', Some('0'..='7')) if let Some((code, after)) = split_octal(rest) => {
                out += &format!("\\x{{{code:x}}}");
                rest = after;
            }
            ('\\', Some(escaped)) => {
                rest = &rest[escaped.len_utf8()..];
                let not = if escaped.is_uppercase() { "^" } else { "" };
                out += &match escaped.to_ascii_lowercase() {
                    'd' => format!("[[:{not}digit:]]"),
                    's' => format!("[{not}\\t\\n\\f\\r ]"),
                    'b' => format!("(?-u:\\{escaped})"),
                    'w' => format!("[[:{not}word:]]"),
                    '<' | '>' => escaped.into(),
                    _ => format!("\\{escaped}"),
                };
            }
            ('[', next) if class_start.is_none() => {
                out.push('[');
                class_start = Some(out.len() + usize::from(next == Some('^')));
            }
            ('[', Some(':')) if let Some((name, after)) = rest.split_once(":]") => {
                out += &format!("[{name}:]");
                rest = after;
            }
            (']', _) if class_start != Some(out.len()) => {
                out.push(']');
                class_start = None;
            }
            // Two hyphens would be a difference of sets. In Go, one of them is an end of a range.
            ('-', Some('-')) if class_start.is_some() => {
                let follows_range = out.chars().nth_back(1) == Some('-');
                let is_first_literal = class_start == Some(out.len()) || follows_range;
                out += if is_first_literal { "\\--" } else { "-\\-" };
                rest = &rest[1..];
            }
            ('{', Some('0'..='9')) => out.push('{'),
            ('[' | '&' | '~' | '{', _) => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    out
}

/// The code of an octal escape, and what follows it. A single digit other than 0 is none.
fn split_octal(text: &str) -> Option<(u32, &str)> {
    let digits = text.chars().take(3).take_while(|it| it.is_digit(8)).count();
    let code = u32::from_str_radix(&text[..digits], 8).ok()?;
    (digits > 1 || code == 0).then_some((code, &text[digits..]))
}

#[test]
fn a_pattern_means_what_it_does_in_go() {
    for [pattern, good, bad] in [
        [r"^[\w-.]+\d\\d$", r"a-.1\d", r"é1\d"],
        [r"^\S\D$", "éa", "a1"],
        [r"(?i)^[[:alpha:]]{2}$", "aB", "a1"],
        [r"^[^[\]]+$", "a", "["],
        [r"^[]a&&b]+$", "]&", "c"],
        [r"^\<{a}$", "<{a}", "a"],
        [r"^[\p{L}\p{N}_]+\p{^L}$", "größe1", "größe"],
        [r"^[+--a-z]+$", "a,-b", "A"],
        [r"^[--/a-c--]+$", "-.b", "d"],
        [r"^\Qa.b\E\x{e9}\012$", "a.bé\n", "axbé\n"],
        [r"a\b\S\s", "aé ", "aé\x0b"],
    ] {
        let regex = GoPattern::new(pattern).expect(pattern).regex;
        assert!(regex.is_match(good) && !regex.is_match(bad), "{pattern}");
    }
}
