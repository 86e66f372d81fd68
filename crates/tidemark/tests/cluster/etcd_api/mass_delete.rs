//! A delete of many neighbouring keys, which the store and the cache each apply in bulk.

use tidemark_proto::etcdserverpb::{
    DeleteRangeRequest, LeaseRevokeRequest, LeaseTimeToLiveRequest, PutRequest,
};

use super::{bytes, chain};
use crate::harness::{Cluster, name_of, pod, pod_key};

#[tokio::test(flavor = "multi_thread")]
async fn indexes_leases_and_watches_follow_a_delete_of_many_keys() {
    const PODS: usize = 10_000;
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    let name = |number: usize| format!("pod-{number:05}");
    for first in (0..PODS).step_by(100) {
        let pair = |number| {
            (
                pod_key(&name(number)),
                pod(&name(number), &format!("n{}", number % 7)).to_string(),
            )
        };
        store.put_all((first..first + 100).map(pair)).await;
    }
    let lease = store.grant(600).await;
    let key = bytes(&pod_key(&name(5000)));
    store
        .kv()
        .put(PutRequest {
            key,
            lease,
            ignore_value: true,
            ..Default::default()
        })
        .await
        .unwrap();
    let mut watch = cluster.caches[1].etcd().watch("/registry/pods/", 0).await;

    let doomed = 100..9900;
    let [key, range_end] = [doomed.start, doomed.end].map(|number| bytes(&pod_key(&name(number))));
    let answer = store
        .kv()
        .delete_range(DeleteRangeRequest {
            key,
            range_end,
            prev_kv: true,
        })
        .await;
    let expected: Vec<_> = doomed
        .clone()
        .map(|number| pod_key(&name(number)))
        .collect();
    assert!(
        answer
            .unwrap()
            .get_ref()
            .prev_kvs
            .iter()
            .map(|kv| &kv.key)
            .eq(&expected)
    );
    let events = watch.events(doomed.len()).await;
    assert!(
        events
            .iter()
            .map(|event| &event.kv.as_ref().unwrap().key)
            .eq(&expected)
    );

    store.put_pod(&name(703), "elsewhere").await;
    let kept: Vec<_> = (3..PODS)
        .step_by(7)
        .filter(|number| !doomed.contains(number))
        .map(name)
        .collect();
    for cache in &cluster.caches {
        let list = cache
            .http()
            .json("/api/v1/pods?fieldSelector=spec.nodeName=n3")
            .await;
        assert_eq!(
            Vec::from_iter(list["items"].as_array().unwrap().iter().map(name_of)),
            kept
        );
    }
    let held = store
        .lease()
        .lease_time_to_live(LeaseTimeToLiveRequest {
            id: lease,
            keys: true,
        })
        .await;
    assert!(held.unwrap().get_ref().keys.is_empty());
    store
        .lease()
        .lease_revoke(LeaseRevokeRequest { id: lease })
        .await
        .unwrap();
    assert_eq!(
        store.list("/registry/pods/").await.0.len(),
        PODS - doomed.len() + 1
    );
}
