//! A member that has not started has no name, and an empty argument does not stand for it.

use super::*;

#[tokio::test]
async fn an_empty_name_removes_nobody() {
    let mut cluster = stores(2, &[]).await;
    let url = cluster.add_store(&[]).url.clone();
    let endpoint = format!("--endpoints={}", cluster.stores[0].url);
    tidemark(["member", "add", "new", &url, &endpoint])
        .await
        .success();
    tidemark(["member", "remove", "", &endpoint])
        .await
        .failure();
    let list = tidemark(["member", "list", &endpoint]).await.success();
    assert!(list.contains("not started"), "{list}");
}
