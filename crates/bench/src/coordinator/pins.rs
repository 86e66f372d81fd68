//! Gives each kind of process cores of its own, so that a server's gain is not hidden by the
//! simulator's share of the same cores.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use tokio::process::Command;

use crate::report::Sort;

/// One `--pin`, such as `caches=0-7`.
#[derive(Clone, Debug)]
pub struct Pin {
    sort: Sort,
    cores: String,
}

impl FromStr for Pin {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (sort, cores) = text.split_once('=').context("write it as caches=0-7")?;
        let sort = Sort::from_str(sort, false).map_err(|_| {
            anyhow!("{sort} is none of stores, caches, edges, balancers and clients")
        })?;
        let cores = cores.to_owned();
        Ok(Self { sort, cores })
    }
}

pub struct Pins {
    given: Vec<Pin>,
    /// The cores that this process began with.
    all: String,
}

impl Pins {
    /// Fails if a list names no core that exists.
    pub async fn new(given: &[Pin]) -> Result<Self> {
        for pin in given {
            taskset(&["--cpu-list", &pin.cores, "true"]).await?;
        }
        let status = std::fs::read_to_string("/proc/self/status")?;
        let all = status
            .lines()
            .find_map(|line| line.strip_prefix("Cpus_allowed_list:"))
            .context("Linux does not say which cores are allowed")?;
        let (given, all) = (given.to_vec(), all.trim().to_owned());
        Ok(Self { given, all })
    }

    pub fn of(&self, sort: Sort) -> Option<&str> {
        let pin = self.given.iter().rfind(|pin| pin.sort == sort)?;
        Some(&pin.cores)
    }

    /// What to put before a server's command line. A server without a pin must not inherit the
    /// clients' cores from this process.
    pub fn wrapper(&self, sort: Sort) -> Vec<String> {
        if self.given.is_empty() {
            return Vec::new();
        }
        let cores = self.of(sort).unwrap_or(&self.all);
        ["taskset", "--cpu-list", cores].map(String::from).into()
    }

    /// Moves a running process, with all its threads, to the cores of its sort.
    pub async fn move_process(&self, sort: Sort, pid: u32) -> Result<()> {
        let Some(cores) = self.of(sort) else {
            return Ok(());
        };
        let pid = pid.to_string();
        taskset(&["--all-tasks", "--cpu-list", "--pid", cores, &pid]).await
    }
}

async fn taskset(arguments: &[&str]) -> Result<()> {
    let output = Command::new("taskset").args(arguments).output().await;
    let output = output.context("--pin needs util-linux's taskset")?;
    ensure!(
        output.status.success(),
        "taskset {}: {}",
        arguments.join(" "),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_without_a_pin_keeps_all_cores_when_the_clients_have_one() {
        let pins = |given: &[&str]| Pins {
            given: given.iter().map(|pin| pin.parse().unwrap()).collect(),
            all: "0-15".into(),
        };
        assert!(pins(&[]).wrapper(Sort::Cache).is_empty());
        let some = pins(&["caches=0-3,8", "clients=12-15"]);
        assert_eq!(some.wrapper(Sort::Cache)[2], "0-3,8");
        assert_eq!(some.wrapper(Sort::Store)[2], "0-15");
    }

    #[tokio::test]
    async fn a_bad_pin_is_refused_with_its_cause() {
        let error = |text: &str| text.parse::<Pin>().unwrap_err().to_string();
        assert!(error("0-7").contains("caches=0-7"));
        assert!(error("workers=0").contains("workers is none of"));
        let refused = Pins::new(&["caches=seven".parse().unwrap()]).await;
        assert!(refused.err().unwrap().to_string().contains("seven"));
    }
}
