//! Structured logs on standard error.

use std::io::IsTerminal;

use clap::ValueEnum;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Format {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "General")]
pub struct Logging {
    /// What to log: a level, or TARGET=LEVEL pairs
    #[arg(
        long,
        global = true,
        value_name = "FILTER",
        default_value = "warn,tidemark=info"
    )]
    log_level: Targets,
    /// How to write each log line
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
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
