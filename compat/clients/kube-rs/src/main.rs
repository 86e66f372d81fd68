//! Follows all pods with kube-rs's watcher, printing in the form that
//! `suite/followers_test.go` reads. The argument `streaming` opts in to streaming lists.

use futures::StreamExt;
use k8s_openapi::api::core::v1::Pod;
use kube::runtime::WatchStreamExt;
use kube::runtime::watcher::{Config, Event, watcher};
use kube::{Api, Client, ResourceExt};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let pods = Api::<Pod>::all(Client::try_default().await?);
    let config = match std::env::args().nth(1).as_deref() {
        Some("streaming") => Config::default().streaming_lists(),
        _ => Config::default(),
    };
    let name = |pod: &Pod| format!("{}/{}", pod.namespace().unwrap_or_default(), pod.name_any());
    let mut events = watcher(pods, config).default_backoff().boxed();
    while let Some(event) = events.next().await {
        match event {
            Ok(Event::Init) => println!("reset"),
            Ok(Event::InitApply(pod) | Event::Apply(pod)) => println!(
                "set {} {} {} {}",
                name(&pod),
                pod.resource_version().unwrap_or_default(),
                pod.labels()["step"],
                pod.annotations()["padding"].len(),
            ),
            Ok(Event::Delete(pod)) => println!("delete {}", name(&pod)),
            Ok(Event::InitDone) => println!("synced"),
            Err(error) => println!("error {error}"),
        }
    }
    Ok(())
}
