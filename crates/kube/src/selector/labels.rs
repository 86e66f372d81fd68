//! Label selectors, in the grammar of Kubernetes' apimachinery.

use std::iter::Peekable;

use super::{MAX_SELECTOR_BYTES, normalized};
use crate::decoded::Term;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct LabelRequirement {
    pub name: String,
    test: Test,
}

/// `=` and `!=` are sets of one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Test {
    Present,
    Absent,
    In(Values),
    NotIn(Values),
    Above(i64),
    Below(i64),
}

/// A sorted set in two allocations, since a watch keeps it and it may have thousands of members.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Values {
    text: Box<str>,
    /// Where each lies in `text`.
    spans: Box<[(u16, u16)]>,
}

const _: () = assert!(MAX_SELECTOR_BYTES <= u16::MAX as usize);

impl Values {
    fn new(values: Vec<&str>) -> Self {
        let (values, mut end) = (normalized(values), 0);
        let span = |value: &&str| {
            end += value.len() as u16;
            (end - value.len() as u16, end)
        };
        Self {
            spans: values.iter().map(span).collect(),
            text: values.concat().into(),
        }
    }

    fn at(&self, (start, end): (u16, u16)) -> &[u8] {
        &self.text.as_bytes()[start.into()..end.into()]
    }

    fn contains(&self, value: &[u8]) -> bool {
        (self
            .spans
            .binary_search_by(|&span| self.at(span).cmp(value)))
        .is_ok()
    }
}

impl LabelRequirement {
    /// Whether it holds for an object on which the label has this value, or is absent.
    pub fn accepts(&self, label: Option<&[u8]>) -> bool {
        let among = |set: &Values| label.is_some_and(|value| set.contains(value));
        let number = || str::from_utf8(label?).ok()?.parse::<i64>().ok();
        match &self.test {
            Test::Present => label.is_some(),
            Test::Absent => label.is_none(),
            Test::In(set) => among(set),
            Test::NotIn(set) => !among(set),
            Test::Above(bound) => number().is_some_and(|number| number > *bound),
            Test::Below(bound) => number().is_some_and(|number| number < *bound),
        }
    }

    pub fn term(&self) -> Option<Term<'_>> {
        match &self.test {
            Test::In(set) if set.spans.len() == 1 => {
                Some(Term::label(self.name.as_bytes(), set.text.as_bytes()))
            }
            _ => None,
        }
    }
}

pub(super) fn parse(selector: &str) -> Result<Vec<LabelRequirement>, String> {
    let mut parser = Parser {
        tokens: tokens(selector).peekable(),
    };
    let mut requirements = Vec::new();
    while parser.tokens.peek().is_some() {
        if !requirements.is_empty() {
            parser.expect(",")?;
        }
        requirements.push(parser.requirement()?);
    }
    Ok(requirements)
}

const SYMBOLS: [char; 7] = ['=', '!', '(', ')', ',', '<', '>'];
const SPACES: [char; 4] = [' ', '\t', '\r', '\n'];

/// Splits a selector into words and operators.
fn tokens(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(SPACES);
        let length = if rest.starts_with("==") || rest.starts_with("!=") {
            2
        } else if rest.starts_with(SYMBOLS) {
            1
        } else {
            rest.find(|character| SYMBOLS.contains(&character) || SPACES.contains(&character))
                .unwrap_or(rest.len())
        };
        let token;
        (token, rest) = rest.split_at(length);
        (length > 0).then_some(token)
    })
}

struct Parser<I: Iterator> {
    tokens: Peekable<I>,
}

impl<'a, I: Iterator<Item = &'a str>> Parser<I> {
    fn requirement(&mut self) -> Result<LabelRequirement, String> {
        let negated = self.take("!");
        let name = self
            .word()
            .ok_or_else(|| self.unexpected("a label's name"))?;
        check_name(name)?;
        let test = if negated {
            Test::Absent
        } else if matches!(self.tokens.peek(), None | Some(&",")) {
            Test::Present
        } else if self.take("=") || self.take("==") {
            Test::In(Values::new(vec![self.value()?]))
        } else if self.take("!=") {
            Test::NotIn(Values::new(vec![self.value()?]))
        } else if self.take("in") {
            Test::In(self.set()?)
        } else if self.take("notin") {
            Test::NotIn(self.set()?)
        } else if self.take(">") {
            Test::Above(self.integer()?)
        } else if self.take("<") {
            Test::Below(self.integer()?)
        } else {
            return Err(self.unexpected("one of =, ==, !=, in, notin, >, <"));
        };
        Ok(LabelRequirement {
            name: name.into(),
            test,
        })
    }

    fn set(&mut self) -> Result<Values, String> {
        self.expect("(")?;
        let mut values = vec![self.value()?];
        while self.take(",") {
            values.push(self.value()?);
        }
        self.expect(")")?;
        Ok(Values::new(values))
    }

    fn integer(&mut self) -> Result<i64, String> {
        let value = self.value()?;
        value
            .parse()
            .map_err(|_| format!("> and < need an integer, not {value:?}"))
    }

    /// A value may be empty, and is then no token at all.
    fn value(&mut self) -> Result<&'a str, String> {
        match self.word() {
            Some(value) if !is_segment(value) => {
                Err(format!("the label value {value:?} {SEGMENT_RULE}"))
            }
            value => Ok(value.unwrap_or_default()),
        }
    }

    fn word(&mut self) -> Option<&'a str> {
        self.tokens.next_if(|token| !token.starts_with(SYMBOLS))
    }

    fn take(&mut self, token: &'static str) -> bool {
        self.tokens.next_if_eq(&token).is_some()
    }

    fn expect(&mut self, token: &'static str) -> Result<(), String> {
        if self.take(token) {
            Ok(())
        } else {
            Err(self.unexpected(&format!("'{token}'")))
        }
    }

    fn unexpected(&mut self, expected: &str) -> String {
        format!(
            "found '{}', expected: {expected}",
            self.tokens.peek().unwrap_or(&"")
        )
    }
}

pub(crate) const SEGMENT_RULE: &str =
    "must be at most 63 letters, digits, '-', '_' or '.', and start and end with a letter or digit";

pub(crate) fn is_segment(text: &str) -> bool {
    text.len() <= 63 && is_word(text, u8::is_ascii_alphanumeric, b"-_.")
}

pub(crate) fn is_subdomain(text: &str) -> bool {
    let edge = |byte: &u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
    text.len() <= 253 && text.split('.').all(|part| is_word(part, edge, b"-"))
}

/// Whether `text` starts and ends with `edge` bytes, and has only those and `inner` in between.
fn is_word(text: &str, edge: fn(&u8) -> bool, inner: &[u8]) -> bool {
    let bytes = text.as_bytes();
    bytes.first().is_some_and(edge)
        && bytes.last().is_some_and(edge)
        && bytes.iter().all(|byte| edge(byte) || inner.contains(byte))
}

pub(crate) fn check_name(name: &str) -> Result<(), String> {
    let segment = match name.split_once('/') {
        Some((prefix, segment)) if is_subdomain(prefix) => segment,
        Some(_) => {
            return Err(format!(
                "the prefix of the label name {name:?} must be a lowercase DNS subdomain"
            ));
        }
        None => name,
    };
    if is_segment(segment) {
        Ok(())
    } else {
        Err(format!("the label name {name:?} {SEGMENT_RULE}"))
    }
}
