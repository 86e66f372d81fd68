//! What parsing changes: a number that 64 bits cannot hold, and text that is not UTF-8.
//!
//! A write stores the whole parsed object. So it is refused if that has such a changed value in it.

use std::collections::HashMap;

use serde_json::{Number, Value};

use crate::decoded::Defect;
use crate::json::Scanner;

/// No 64-bit float has more significant digits.
const MAX_FLOAT_DIGITS: usize = 767;

/// The values of one JSON text that have been changed.
#[derive(Default)]
pub(super) struct Inexact {
    /// Numbers as they were written, by the bits of the float that they became.
    numbers: HashMap<u64, String>,
    /// Whether some text has become U+FFFD.
    has_repaired_text: bool,
}

impl Inexact {
    /// For a body, which has been parsed already. Go and JavaScript write large floats without an
    /// exponent, so here a number may become another spelling of the same value.
    pub fn of_body(json: &[u8]) -> Result<Self, Defect> {
        Self::default().with_numbers_of_body(json)
    }

    /// Judges the numbers of `json` anew, as those of a body.
    pub fn with_numbers_of_body(mut self, json: &[u8]) -> Result<Self, Defect> {
        self.numbers.clear();
        self.find_numbers(&mut Scanner::new(json), keeps_value)?;
        Ok(self)
    }

    /// For a stored value, whose readers may rely on an integer staying one.
    pub fn of_stored(json: &[u8], has_repaired_text: bool) -> Result<Self, Defect> {
        let mut found = Self {
            has_repaired_text,
            ..Self::default()
        };
        found.find_numbers(&mut Scanner::new(json), |written, parsed| {
            (is_float(written) || written == "-0") && keeps_value(written, parsed)
        })?;
        Ok(found)
    }

    /// Fails with the cause if `object` has one of the changed values.
    pub fn require_none_in(&self, object: &Value) -> Result<(), String> {
        match object {
            _ if self.numbers.is_empty() && !self.has_repaired_text => Ok(()),
            Value::Number(number) => match float_of(number) {
                Some(float) if let Some(written) = self.numbers.get(&float.to_bits()) => Err(
                    format!("the number {written} does not fit in 64 bits, and would be rounded"),
                ),
                _ => Ok(()),
            },
            Value::String(text) => self.require_unrepaired(text),
            Value::Array(items) => items.iter().try_for_each(|it| self.require_none_in(it)),
            Value::Object(members) => members.iter().try_for_each(|(name, value)| {
                self.require_unrepaired(name)?;
                self.require_none_in(value)
            }),
            Value::Null | Value::Bool(_) => Ok(()),
        }
    }

    fn require_unrepaired(&self, text: &str) -> Result<(), String> {
        match self.has_repaired_text && text.contains(char::REPLACEMENT_CHARACTER) {
            true => Err("some of its text is not UTF-8, and would be changed".into()),
            false => Ok(()),
        }
    }

    fn find_numbers(
        &mut self,
        scanner: &mut Scanner,
        survives: fn(&str, f64) -> bool,
    ) -> Result<(), Defect> {
        match scanner.peek() {
            b'{' => scanner.object(|scanner, _| self.find_numbers(scanner, survives)),
            b'[' => scanner.array(|scanner| self.find_numbers(scanner, survives)),
            b'-' | b'0'..=b'9' => {
                let written = String::from_utf8_lossy(&scanner.bytes[scanner.value()?]);
                if let Some(float) = written.parse().ok().as_ref().and_then(float_of)
                    && !survives(&written, float)
                {
                    (self.numbers).insert(float.to_bits(), format!("{written:.64}"));
                }
                Ok(())
            }
            _ => scanner.skip(),
        }
    }
}

fn float_of(number: &Number) -> Option<f64> {
    number.as_f64().filter(|_| number.is_f64())
}

/// Whether `written` is `parsed`, in its shortest form or printed to as many digits as it has:
/// 0.10000000000000001 is C's way to write 0.1. An integer is taken to mean all its digits.
fn keeps_value(written: &str, parsed: f64) -> bool {
    let digits = significant_digits(written);
    let decimals = digits.len().clamp(1, MAX_FLOAT_DIGITS) - 1;
    digits == significant_digits(&Value::from(parsed).to_string())
        || (is_float(written) && digits == significant_digits(&format!("{parsed:.decimals$e}")))
}

fn is_float(written: &str) -> bool {
    written.contains(['.', 'e', 'E'])
}

/// A number and its nearest float are never a power of ten apart, so the exponent need not be compared.
fn significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['-', '.'], "").trim_matches('0').into()
}
