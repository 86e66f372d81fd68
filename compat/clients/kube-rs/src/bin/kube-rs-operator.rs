//! An operator on kube-rs's runtime, for `suite/own_platform_test.go`. It keeps a ConfigMap for each
//! Greeting, and removes it in a finalizer. The argument `crd` makes it print its kind's definition.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use k8s_openapi::api::core::v1::ConfigMap;
use kube::api::{ObjectMeta, Patch};
use kube::runtime::controller::{Action, Controller};
use kube::runtime::events::{Event, EventType, Recorder};
use kube::runtime::finalizer::{self, finalizer};
use kube::{Api, Client, CustomResource, CustomResourceExt, Resource, ResourceExt};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(CustomResource, Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[kube(group = "example.com", version = "v1", kind = "Greeting", namespaced)]
#[kube(status = "GreetingStatus")]
struct GreetingSpec {
    text: String,
    tone: Option<Tone>,
    #[serde(default = "once")]
    times: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
enum Tone {
    Loud,
    Quiet,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
struct GreetingStatus {
    generation: Option<i64>,
}

fn once() -> u8 {
    1
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    if std::env::args().nth(1).as_deref() == Some("crd") {
        println!("{:#}", json!(Greeting::crd()));
        return Ok(());
    }
    let client = Client::try_default().await?;
    let retry = |_, _: &_, _| Action::requeue(Duration::from_millis(200));
    Controller::new(Api::default_namespaced(client.clone()), Default::default())
        .run(reconcile, retry, Arc::new(client))
        .for_each(async |outcome| println!("{outcome:?}"))
        .await;
    Ok(())
}

async fn reconcile(
    greeting: Arc<Greeting>,
    client: Arc<Client>,
) -> Result<Action, finalizer::Error<kube::Error>> {
    let greetings = Api::default_namespaced(Client::clone(&client));
    finalizer(
        &greetings,
        "example.com/config-map",
        greeting,
        async |event| {
            match event {
                finalizer::Event::Apply(greeting) => apply(&greeting, &client, &greetings).await?,
                finalizer::Event::Cleanup(greeting) => {
                    remove_config_map(&greeting, &client).await?
                }
            }
            Ok(Action::await_change())
        },
    )
    .await
}

async fn apply(
    greeting: &Greeting,
    client: &Client,
    greetings: &Api<Greeting>,
) -> kube::Result<()> {
    let text = greeting.spec.text.repeat(greeting.spec.times.into());
    let text = match greeting.spec.tone {
        Some(Tone::Loud) => text.to_uppercase(),
        Some(Tone::Quiet) => text.to_lowercase(),
        None => text,
    };
    let (name, maps) = (greeting.name_any(), Api::default_namespaced(client.clone()));
    let map = ConfigMap {
        metadata: ObjectMeta {
            name: Some(name.clone()),
            owner_references: Some(Vec::from_iter(greeting.controller_owner_ref(&()))),
            ..ObjectMeta::default()
        },
        data: Some([("text".into(), text)].into()),
        ..ConfigMap::default()
    };
    match maps.get_opt(&name).await? {
        Some(_) => maps.replace(&name, &Default::default(), &map).await?,
        None => maps.create(&Default::default(), &map).await?,
    };
    let event = Event {
        type_: EventType::Normal,
        reason: "Written".into(),
        note: Some("wrote the ConfigMap".into()),
        action: "Write".into(),
        secondary: None,
    };
    // The second becomes a patch of the first.
    let recorder = Recorder::new(client.clone(), "greeter".into());
    for _ in 0..2 {
        recorder.publish(&event, &greeting.object_ref(&())).await?;
    }
    let status = Patch::Merge(json!({"status": {"generation": greeting.meta().generation}}));
    greetings
        .patch_status(&name, &Default::default(), &status)
        .await
        .map(drop)
}

async fn remove_config_map(greeting: &Greeting, client: &Client) -> kube::Result<()> {
    let (name, maps) = (
        greeting.name_any(),
        Api::<ConfigMap>::default_namespaced(client.clone()),
    );
    if maps.get_opt(&name).await?.is_some() {
        maps.delete(&name, &Default::default()).await?;
    }
    Ok(())
}
