//! Kubernetes' own kinds, where more than the meaning of one write is at stake.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_declared_default_spares_older_objects_and_expires_only_the_watches_that_select_by_it() {
    const PODS: &str = "/api/v1/namespaces/default/pods";
    let cluster = Cluster::builder().tls().start().await;
    let (http, store) = (cluster.caches[0].http(), cluster.stores[0].etcd());
    (store.put("/registry/pods/default/older", r#"{"spec":{}}"#)).await;
    let new = json!({"metadata": {"name": "new"}});
    let new = expect(http.write("POST", PODS, &new).await, 201);
    let ended = format!("{PODS}?fieldSelector=status.phase!=Pending");
    assert_eq!(http.names(&ended).await, ["older"]);

    let pods = "[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'\n";
    let file = format!("{pods}defaults = {{ 'status.phase' = 'Pending' }}");
    apply(&cluster, &file).await;
    until("the default", async || {
        let reply = http.get(&ended).await;
        reply.status == 200 && reply.json()["items"] == json!([])
    })
    .await;
    let listed = new["metadata"]["resourceVersion"].as_str().unwrap();
    let resume = format!("watch=true&resourceVersion={listed}");
    let mut expired = http.watch(&format!("{ended}&{resume}")).await;
    assert_eq!(expired.next().await["object"]["code"], 410);
    let mut other = http.watch(&format!("{PODS}?{resume}")).await;
    store.delete("/registry/pods/default/older").await;
    assert_eq!(other.next_change().await["type"], "DELETED");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_workload_that_does_not_convert_to_protobuf_has_a_scale_that_does() {
    const SCALE: &str = "/apis/apps/v1/namespaces/default/deployments/a/scale";
    let cluster = Cluster::builder().tls().start().await;
    let deployments = "[[collection]]\ngroup = 'apps'\nplural = 'deployments'";
    apply(&cluster, deployments).await;
    let (http, store) = (cluster.caches[0].http(), cluster.stores[0].etcd());
    (store.put("/registry/deployments/default/a", r#"{"spec":{"newer":1}}"#)).await;
    until("the scale", async || http.get(SCALE).await.status == 200).await;
    let typed = http.header("accept", &format!("application/{PROTOBUF}"));
    assert_eq!(typed.get(SCALE).await.status, 200);
}
