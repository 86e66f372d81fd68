//! `tidemark balancer`: sets HAProxy up for the caches, and moves a running fleet to them and back.

mod config;
mod drain;

#[derive(clap::Subcommand)]
pub enum Balancer {
    /// Print HAProxy's configuration
    Config(config::Options),
    /// After a reload of HAProxy, close its earlier connections node by node, so that they follow the new configuration
    Drain(drain::Options),
}

pub async fn run(command: Balancer) -> anyhow::Result<()> {
    match command {
        Balancer::Config(options) => config::run(&options),
        Balancer::Drain(options) => drain::run(&options).await,
    }
}
