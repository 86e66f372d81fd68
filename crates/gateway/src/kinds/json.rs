//! Cuts JSON into its members and elements, at any depth and without changing a byte.
//!
//! serde_json's own `RawValue` needs a feature under which it refuses one particular key everywhere,
//! and anybody who may write an object can use that key.

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;

/// The text that has not been read yet.
pub struct Json<'a>(pub &'a [u8]);

impl<'a> Json<'a> {
    /// Reads the next value, and also gives its text.
    pub fn value<T: DeserializeOwned>(&mut self) -> anyhow::Result<(T, &'a [u8])> {
        let text = self.0.trim_ascii_start();
        let mut values = serde_json::Deserializer::from_slice(text).into_iter();
        let value = values.next().context("JSON is cut short")??;
        let (read, rest) = text.split_at(values.byte_offset());
        self.0 = rest;
        Ok((value, read))
    }

    /// Reads an object. `member` is given each name, and must read its value.
    pub fn object(
        &mut self,
        mut member: impl FnMut(&mut Self, &str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.sequence("{", "}", |json| {
            let (name, _) = json.value::<String>()?;
            ensure!(json.take(":"), "a member has no value");
            member(json, &name)
        })
    }

    /// Reads an array, or null as Go writes for an empty one. `element` must read each value.
    pub fn array(
        &mut self,
        element: impl FnMut(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        match self.take("null") {
            true => Ok(()),
            false => self.sequence("[", "]", element),
        }
    }

    fn sequence(
        &mut self,
        open: &str,
        close: &str,
        mut element: impl FnMut(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        ensure!(self.take(open), "JSON lacks a {open}");
        let mut is_first = true;
        while !self.take(close) {
            ensure!(is_first || self.take(","), "JSON lacks a {close}");
            element(self)?;
            is_first = false;
        }
        Ok(())
    }

    fn take(&mut self, token: &str) -> bool {
        let rest = self.0.trim_ascii_start().strip_prefix(token.as_bytes());
        rest.inspect(|rest| self.0 = rest).is_some()
    }
}
