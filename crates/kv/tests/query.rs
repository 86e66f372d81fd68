//! Every combination of Range options agrees with a plain list that is filtered, sorted and cut.

use std::sync::Arc;

use proptest::collection::btree_map;
use proptest::prelude::*;
use tidemark_history::{Record, Revision, Snapshot};
use tidemark_kv::query::{self, Selection};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::mvccpb::KeyValue;

fn model(all: &[KeyValue], request: &RangeRequest) -> (Vec<KeyValue>, i64, bool) {
    let mut kvs = all.to_vec();
    kvs.retain(|kv| match &request.range_end[..] {
        [] => kv.key == request.key,
        [0] => kv.key >= request.key,
        end => kv.key >= request.key && kv.key[..] < *end,
    });
    let count = kvs.len() as i64;
    kvs.retain(|kv| {
        !request.count_only
            && kv.mod_revision >= request.min_mod_revision
            && kv.create_revision >= request.min_create_revision
            && (request.max_mod_revision == 0 || kv.mod_revision <= request.max_mod_revision)
            && (request.max_create_revision == 0
                || kv.create_revision <= request.max_create_revision)
    });
    kvs.sort_by_key(|kv| {
        let targets = [
            kv.key[0].into(),
            kv.version,
            kv.create_revision,
            kv.mod_revision,
            kv.value[0].into(),
        ];
        targets[request.sort_target as usize] * if request.sort_order == 2 { -1 } else { 1 }
    });
    let more = request.limit > 0 && kvs.len() as i64 > request.limit;
    if more {
        kvs.truncate(request.limit as usize);
    }
    kvs.iter_mut()
        .filter(|_| request.keys_only)
        .for_each(|kv| kv.value.clear());
    (kvs, count, more)
}

prop_compose! {
    fn requests()(
        key in 1..100_u8, end in prop::option::weighted(0.9, prop_oneof![Just(0), 1..120_u8]),
        limit in -1..30_i64, sort_order in 0..3, sort_target in 0..5,
        keys_only: bool, count_only in prop::bool::weighted(0.1),
        bounds in prop::array::uniform4(prop_oneof![6 => Just(0), 1 => -1..9_i64]),
    ) -> RangeRequest {
        RangeRequest {
            key: vec![key].into(), range_end: Vec::from_iter(end).into(),
            limit, sort_order, sort_target, keys_only, count_only,
            min_mod_revision: bounds[0], max_mod_revision: bounds[1],
            min_create_revision: bounds[2], max_create_revision: bounds[3],
            ..RangeRequest::default()
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_selection_matches_the_model(
        keys in btree_map(1..100_u8, (0..9_u8, prop::array::uniform3(1..9_i64)), 0..80),
        request in requests(),
    ) {
        let records = keys.into_iter().map(|(key, (value, [created, modified, version]))| Arc::new(Record::<()> {
            value: [value][..].into(),
            create_revision: Revision(created),
            version,
            ..Record::tombstone([key].into(), Revision(modified))
        }));
        let snapshot = Snapshot::from_sorted(Revision(9), records);
        let all: Vec<_> = snapshot.records().iter().map(|record| query::key_value(record)).collect();
        let chosen = Selection::new(snapshot, &request);
        let shown = chosen.records().map(|record| query::key_value(&chosen.shown(record).to_record(())));
        prop_assert_eq!((shown.collect(), chosen.count as i64, chosen.more), model(&all, &request));
    }
}
