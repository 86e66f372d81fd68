//! Structured logs on standard error.

use std::io::{IsTerminal, Write};
use std::time::SystemTime;

use anyhow::ensure;
use clap::ValueEnum;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    /// Lines for people to read
    #[value(alias = "console")]
    Text,
    /// One JSON object on each line
    Json,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "General")]
pub struct Logging {
    /// What to log: a level, or TARGET=LEVEL pairs
    #[arg(
        long,
        global = true,
        value_name = "FILTER",
        default_value = "warn,tidemark=info",
        value_parser = filter
    )]
    log_level: Targets,
    /// How to write each log line
    #[arg(
        long,
        global = true,
        value_name = "FORMAT",
        default_value = "text",
        ignore_case = true
    )]
    log_format: Format,
}

/// `Targets` would take a misspelt level for a target, and then log nothing at all.
fn filter(text: &str) -> anyhow::Result<Targets> {
    // A space would become part of a target's name, which then matches nothing.
    let text: String = text.split_whitespace().collect();
    for part in text.split(',') {
        ensure!(
            part.contains('=') || part.parse::<LevelFilter>().is_ok(),
            "{part:?} is no level: use off, error, warn, info, debug or trace"
        );
    }
    Ok(text.parse()?)
}

impl Logging {
    pub fn install(&self) {
        let lines = tracing_subscriber::fmt::layer()
            .with_writer(std::io::stderr)
            // Reporting that the log cannot be written would panic on the same stream.
            .log_internal_errors(false);
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(std::io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry()
            .with(lines)
            .with(self.log_level.clone())
            .init();
    }

    /// Says why the command failed, at any log level.
    pub fn report(&self, error: &anyhow::Error) {
        let line = match self.log_format {
            Format::Text => format!("error: {error:#}"),
            Format::Json => serde_json::json!({
                "timestamp": humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
                "level": "ERROR",
                "message": format!("{error:#}"),
                "target": "tidemark",
            })
            .to_string(),
        };
        let _ = writeln!(std::io::stderr(), "{line}");
    }

    /// The flags that make another process log the same way.
    pub fn flags(&self) -> [String; 2] {
        let format = self
            .log_format
            .to_possible_value()
            .expect("no format is hidden");
        [
            format!("--log-level={}", self.log_level),
            format!("--log-format={}", format.get_name()),
        ]
    }
}
