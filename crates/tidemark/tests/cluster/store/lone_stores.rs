//! A lone store becomes a cluster only by `tidemark import`, and a cluster a lone store by `restore`.

use super::*;

fn members_flag(stores: &[&Node]) -> String {
    let member = |store: &&Node| format!("{}={}", store.name, store.proxied_url);
    format!(
        "--members={}",
        Vec::from_iter(stores.iter().map(member)).join(",")
    )
}

async fn import(source: &Node, target: &Cluster, further: &[&str]) -> Output {
    let founder = &target.stores[0];
    let members = members_flag(&Vec::from_iter(&target.stores));
    let data_dir = founder.data_dir.to_str().unwrap();
    let flags = [
        "import",
        "--from",
        &source.url,
        "--data-dir",
        data_dir,
        &members,
    ];
    tidemark([&flags, further].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_moves_a_lone_store_under_writes_and_stops_it_for_good() {
    let source = stores(1, &[]).await;
    let target = Cluster::builder().stores(3).caches(0).build();
    let (lone, etcd) = (&source.stores[0], source.stores[0].etcd());
    let add = ["member", "add", "other", &target.stores[1].url];
    assert!(source.cli(&add).await.failure().contains("tidemark import"));

    let lease = etcd.grant(600).await;
    put_on_lease(&etcd, "/held", lease).await;
    let writing = async {
        let mut confirmed = vec!["/held".to_owned()];
        loop {
            let key = format!("/key/{:08}", confirmed.len());
            match etcd.try_put(&key, "").await {
                Ok(_) => confirmed.push(key),
                Err(refusal) => break (confirmed, refusal),
            }
        }
    };
    let ((confirmed, refusal), output) = tokio::join!(writing, import(lone, &target, &[]));
    assert!(output.success().contains("stopped for good"));
    assert!(refusal.message().contains("read-only"), "{refusal}");
    // The unit file restarts nothing that ends with this status.
    assert_eq!(lone.exited().await.code(), Some(3));
    lone.start();
    assert_eq!(lone.exited().await.code(), Some(3));
    assert!(
        lone.log()
            .contains("`tidemark import` has moved this store")
    );

    target.stores.iter().for_each(Node::start);
    assert_eq!(agreed_keys(&target.stores).await, confirmed);
    assert_eq!(target.stores[2].etcd().renew(lease).await, Some(600));

    // The way back that its message names.
    std::fs::remove_file(lone.data_dir.join("moved")).unwrap();
    lone.start();
    assert_eq!(agreed_keys([lone]).await, confirmed);
}

#[tokio::test]
async fn a_source_whose_caches_refuse_revisions_is_imported_only_once_that_is_accepted() {
    use tidemark_mirror::restores::{NOTE_KEY, Note};

    let source = stores(1, &[]).await;
    let target = Cluster::builder().stores(3).caches(0).build();
    let lone = &source.stores[0];
    let accept = async || tidemark(["accept-restore", "--etcd-servers", &lone.url]).await;
    accept().await.success();
    let read = pb::RangeRequest {
        key: NOTE_KEY,
        ..Default::default()
    };
    let stored = lone.etcd().kv().range(read).await.unwrap().into_inner();
    let mut note: Note = serde_json::from_slice(&stored.kvs[0].value).unwrap();
    note.is_reused = true;
    let write = pb::PutRequest {
        key: NOTE_KEY,
        value: serde_json::to_vec(&note).unwrap().into(),
        ..Default::default()
    };
    lone.etcd().kv().put(write).await.unwrap();

    let refused = import(lone, &target, &[]).await;
    assert!(refused.failure().contains("tidemark accept-restore"));
    accept().await.success();
    import(lone, &target, &[]).await.success();
}

#[tokio::test]
async fn a_rehearsal_or_a_cluster_at_its_address_leaves_the_lone_store_as_it_was() {
    let source = stores(1, &[]).await;
    let target = Cluster::builder().stores(3).caches(0).build();
    let lone = &source.stores[0];
    let members = members_flag(&[lone, &target.stores[1]]);
    let data_dir = target.stores[0].data_dir.to_str().unwrap();
    let in_place = [
        "import",
        "--from",
        &lone.url,
        "--data-dir",
        data_dir,
        &members,
    ];
    assert!(tidemark(in_place).await.failure().contains("another port"));
    lone.etcd().put("/a", "").await;

    let rehearsal = import(lone, &target, &["--keep-source-writable"]).await;
    assert!(!rehearsal.success().contains("stopped"));
    lone.etcd().put("/b", "").await;
}

#[tokio::test]
async fn only_a_lone_store_that_is_read_only_can_be_retired() {
    use tidemark_proto::tidemark::v1::RetireRequest;
    use tidemark_proto::tidemark::v1::lone_store_client::LoneStoreClient;

    for (size, reason) in [(1, "takes writes"), (2, "no lone store")] {
        let cluster = stores(size, &[]).await;
        let etcd = cluster.stores[0].etcd();
        let mut client = LoneStoreClient::new(etcd.channel.clone());
        let refusal = client.retire(RetireRequest {}).await.unwrap_err();
        assert!(refusal.message().contains(reason), "{refusal}");
        etcd.put("/a", "").await;
    }
}

#[tokio::test]
async fn a_restore_without_members_makes_a_lone_store_of_a_cluster() {
    let cluster = stores(3, &[]).await;
    cluster.stores[0].etcd().put("/a", "").await;
    let file = super::new_history::back_up(&cluster).await;
    let mut target = Cluster::builder().stores(0).caches(0).build();
    let lone = target.add_store(&[]);
    let (file, data_dir) = (file.to_str().unwrap(), lone.data_dir.to_str().unwrap());
    let printed = tidemark(["restore", file, "--data-dir", data_dir]).await;
    assert!(printed.success().contains("It is a lone store"));
    lone.start();
    assert_eq!(agreed_keys([lone]).await, ["/a"]);
    lone.etcd().put("/b", "").await;
    let listed = tidemark(["member", "list", "--endpoints", &lone.url]).await;
    assert!(listed.success().contains(&lone.url));
}
