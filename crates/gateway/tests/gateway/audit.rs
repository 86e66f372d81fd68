//! The audit log takes little memory, and misses nothing in silence.

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::apiserver::PODS;
use crate::world::{World, get, metrics, uncertified};

#[tokio::test]
async fn the_metrics_are_audited_on_a_line_of_their_own_after_a_torn_one() {
    let mut world = World::new(1);
    let path = world.directory.path().join("audit.log");
    std::fs::write(&path, r#"{"half":"#).unwrap();
    world.options.audit_log_path = Some(path.clone());
    let (gateway, agent) = (world.ready_gateway().await, "a".repeat(2000));
    let headers = [
        ("user-agent", &*agent),
        ("x-forwarded-for", "junk, 10.0.0.1"),
        ("x-real-ip", "10.0.0.2"),
    ];
    let mut proxied = world.certified("ann");
    proxied.proxied_from = Some([10, 0, 0, 3].into());
    for peer in [proxied, uncertified()] {
        metrics(&gateway, &peer, &headers).await;
    }
    gateway.finish().await;
    let log = std::fs::read_to_string(path).unwrap();
    let events = log
        .lines()
        .skip(1)
        .map(|it| serde_json::from_str(it).unwrap());
    let [answered, refused]: [Value; 2] = Vec::from_iter(events).try_into().unwrap();
    assert_eq!(answered["user"]["username"], "ann");
    assert_eq!(refused["responseStatus"]["code"], 403);
    assert_eq!(refused["userAgent"], "a".repeat(1024) + "...TRUNCATED");
    let address = uncertified().address.ip();
    assert_eq!(
        refused["sourceIPs"],
        json!(["10.0.0.1", "10.0.0.2", address])
    );
    assert_eq!(
        answered["sourceIPs"],
        json!(["10.0.0.1", "10.0.0.2", "10.0.0.3", address])
    );
}

#[tokio::test]
async fn a_client_on_its_balancers_machine_cannot_pass_for_another() {
    let mut world = World::new(1);
    let path = world.directory.path().join("audit.log");
    world.options.audit_log_path = Some(path.clone());
    let (gateway, mut local) = (world.ready_gateway().await, world.certified("ann"));
    let address = local.address.ip();
    local.proxied_from = Some(address);
    metrics(&gateway, &local, &[("x-forwarded-for", "10.0.0.1")]).await;
    gateway.finish().await;
    let event: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(event["sourceIPs"], json!(["10.0.0.1", address, address]));
}

#[tokio::test]
async fn a_stalled_log_drops_events_by_their_size() {
    let (mut world, stranger) = (World::new(1), World::new(1).certified("ann"));
    let path = world.directory.path().join("audit.log");
    world.options.audit_log_path = Some(path.clone());
    let (gateway, mut registry) = (world.start(), Registry::default());
    gateway.register(&mut registry);
    // Nobody reads this pipe, so the log waits to open it.
    std::fs::remove_file(&path).unwrap();
    assert!(
        std::process::Command::new("mkfifo")
            .arg(path)
            .status()
            .unwrap()
            .success()
    );
    let id = "a".repeat(1_000_000);
    for _ in 0..110 {
        get(&gateway, &stranger, PODS, &[("audit-id", &id)]).await;
    }
    let mut page = String::new();
    encode(&mut page, &registry).unwrap();
    assert!(page.contains("audit_events_lost_total 6\n"), "{page}");
}
