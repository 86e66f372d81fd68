//! `tidemark balancer`: sets HAProxy up for the caches, and moves a running fleet to them and back.

mod config;
mod new_file;
mod reload;
mod routes;

#[derive(clap::Subcommand)]
pub enum Balancer {
    /// Print HAProxy's configuration
    #[command(after_help = "\
Examples:
  tidemark balancer config --listen 10.0.0.10:7420 --caches 10.0.0.4:7420,10.0.0.5:7420
  tidemark balancer config --listen 10.0.0.10:6443 --caches 10.0.0.1:7443,10.0.0.2:7443 \\
      --apiservers 10.0.0.1:6443,10.0.0.2:6443 --percent 10")]
    Config(config::Options),
    /// Reload HAProxy, and then close its earlier connections node by node, so that they follow the new configuration
    #[command(after_help = "Example:\n  tidemark balancer reload --listen 10.0.0.10:6443")]
    Reload(reload::Options),
}

pub async fn run(command: Balancer) -> anyhow::Result<()> {
    match command {
        Balancer::Config(options) => config::run(&options),
        Balancer::Reload(options) => reload::run(&options).await,
    }
}
