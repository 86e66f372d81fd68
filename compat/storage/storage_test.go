package storage

import (
	"context"
	"testing"

	"k8s.io/apiserver/pkg/storage"
	exported "k8s.io/apiserver/pkg/storage/testing"

	"tidemark/compat/internal/harness"
)

type test = func(*testing.T, *layer)

func plain(run func(context.Context, *testing.T, storage.Interface)) test {
	return func(t *testing.T, l *layer) { run(t.Context(), t, l) }
}

func transforming(run func(context.Context, *testing.T, exported.InterfaceWithPrefixTransformer)) test {
	return func(t *testing.T, l *layer) { run(t.Context(), t, l) }
}

// The exported tests that are left out concern kube-apiserver's watch cache or its handling of
// corrupt objects, and ask nothing more of etcd.
var independentTests = map[string]test{
	"CreateWithTTL":                              plain(exported.RunTestCreateWithTTL),
	"CreateWithKeyExist":                         plain(exported.RunTestCreateWithKeyExist),
	"UnconditionalDelete":                        plain(exported.RunTestUnconditionalDelete),
	"ConditionalDelete":                          plain(exported.RunTestConditionalDelete),
	"DeleteWithSuggestion":                       plain(exported.RunTestDeleteWithSuggestion),
	"DeleteWithSuggestionAndConflict":            plain(exported.RunTestDeleteWithSuggestionAndConflict),
	"DeleteWithConflict":                         plain(exported.RunTestDeleteWithConflict),
	"DeleteWithSuggestionOfDeletedObject":        plain(exported.RunTestDeleteWithSuggestionOfDeletedObject),
	"ValidateDeletionWithSuggestion":             plain(exported.RunTestValidateDeletionWithSuggestion),
	"ValidateDeletionWithOnlySuggestionValid":    plain(exported.RunTestValidateDeletionWithOnlySuggestionValid),
	"PreconditionalDeleteWithSuggestion":         plain(exported.RunTestPreconditionalDeleteWithSuggestion),
	"PreconditionalDeleteWithOnlySuggestionPass": plain(exported.RunTestPreconditionalDeleteWithOnlySuggestionPass),
	"GetListRecursivePrefix":                     plain(exported.RunTestGetListRecursivePrefix),
	"GuaranteedUpdateWithTTL":                    plain(exported.RunTestGuaranteedUpdateWithTTL),
	"GuaranteedUpdateWithConflict":               plain(exported.RunTestGuaranteedUpdateWithConflict),
	"GuaranteedUpdateWithSuggestionAndConflict":  plain(exported.RunTestGuaranteedUpdateWithSuggestionAndConflict),
	"ListPaging":                                 plain(exported.RunTestListPaging),
	"NamespaceScopedList":                        plain(exported.RunTestNamespaceScopedList),
	"KeySchema":                                  plain(exported.RunTestKeySchema),
	"Watch":                                      plain(exported.RunTestWatch),
	"DeleteTriggerWatch":                         plain(exported.RunTestDeleteTriggerWatch),
	"WatchFromNonZero":                           plain(exported.RunTestWatchFromNonZero),
	"DelayedWatchDelivery":                       plain(exported.RunTestDelayedWatchDelivery),
	"WatchContextCancel":                         plain(exported.RunTestWatchContextCancel),
	"WatcherTimeout":                             plain(exported.RunTestWatcherTimeout),
	"WatchDeleteEventObjectHaveLatestRV":         plain(exported.RunTestWatchDeleteEventObjectHaveLatestRV),
	"WatchInitializationSignal":                  plain(exported.RunTestWatchInitializationSignal),
	"ClusterScopedWatch":                         plain(exported.RunTestClusterScopedWatch),
	"NamespaceScopedWatch":                       plain(exported.RunTestNamespaceScopedWatch),
	"SendInitialEventsBackwardCompatibility":     plain(exported.RunSendInitialEventsBackwardCompatibility),
	"ListResourceVersionMatch":                   transforming(exported.RunTestListResourceVersionMatch),
	"GuaranteedUpdateChecksStoredData":           transforming(exported.RunTestGuaranteedUpdateChecksStoredData),
	"TransformationFailure":                      transforming(exported.RunTestTransformationFailure),
	"WatchError":                                 transforming(exported.RunTestWatchError),
	"WatchErrorIsBlockingFurtherEvents":          transforming(exported.RunWatchErrorIsBlockingFurtherEvents),

	"Create":           func(t *testing.T, l *layer) { exported.RunTestCreate(t.Context(), t, l, l.requireStored) },
	"GuaranteedUpdate": func(t *testing.T, l *layer) { exported.RunTestGuaranteedUpdate(t.Context(), t, l, l.requireStored) },
	"List":             func(t *testing.T, l *layer) { exported.RunTestList(t.Context(), t, l, l.compact, false, l.lists) },
	"ConsistentList": func(t *testing.T, l *layer) {
		exported.RunTestConsistentList(t.Context(), t, l, l.advance, false, true, false)
	},
	"GetListNonRecursive":        func(t *testing.T, l *layer) { exported.RunTestGetListNonRecursive(t.Context(), t, l.advance, l) },
	"ListContinuation":           func(t *testing.T, l *layer) { exported.RunTestListContinuation(t.Context(), t, l, nil) },
	"ListPaginationRareObject":   func(t *testing.T, l *layer) { exported.RunTestListPaginationRareObject(t.Context(), t, l, nil) },
	"ListContinuationWithFilter": func(t *testing.T, l *layer) { exported.RunTestListContinuationWithFilter(t.Context(), t, l, nil) },
	"ListInconsistentContinuation": func(t *testing.T, l *layer) {
		exported.RunTestListInconsistentContinuation(t.Context(), t, l, l.compact)
	},
	"CompactRevision":             func(t *testing.T, l *layer) { exported.RunTestCompactRevision(t.Context(), t, l, l.advance, l.compact) },
	"Stats":                       func(t *testing.T, l *layer) { exported.RunTestStats(t.Context(), t, l, l.codec, l.transformer, false) },
	"WatchFromZero":               func(t *testing.T, l *layer) { exported.RunTestWatchFromZero(t.Context(), t, l, l.compactPast) },
	"WatchDispatchBookmarkEvents": func(t *testing.T, l *layer) { exported.RunTestWatchDispatchBookmarkEvents(t.Context(), t, l, false) },
	"ProgressNotify":              func(t *testing.T, l *layer) { exported.RunOptionalTestProgressNotify(t.Context(), t, l, l.advance) },
}

var solitaryTests = map[string]test{
	// Its object expires in two seconds, so its parallel subtests must not queue behind other tests.
	"Get": plain(exported.RunTestGet),
	// These set a feature gate, which two tests may not do at once.
	"WatchSemantics":                     plain(exported.RunWatchSemantics),
	"WatchSemanticInitialEventsExtended": plain(exported.RunWatchSemanticInitialEventsExtended),
	"WatchListMatchSingle":               plain(exported.RunWatchListMatchSingle),
}

func TestKubernetesStorageLayer(t *testing.T) {
	endpoints := map[string]func(harness.Tidemark) string{
		"store": func(c harness.Tidemark) string { return c.Stores[0].Endpoint },
		"cache": func(c harness.Tidemark) string { return c.Cache.Etcd },
	}
	for side, endpoint := range endpoints {
		// Each test expects a new store. Its keys lie outside /registry/, so the cache holds all keys.
		start := func(t *testing.T, flags ...string) *layer {
			return newLayer(t, endpoint(harness.Up(t, append(flags, "--stores=1", "--cache-arg=--prefix=")...)))
		}
		for name, run := range independentTests {
			t.Run(side+"/"+name, func(t *testing.T) {
				t.Parallel()
				run(t, start(t))
			})
		}
		for name, run := range solitaryTests {
			// WatchSemantics names revision 1.
			t.Run(side+"/"+name, func(t *testing.T) { run(t, start(t, "--first-revision=1")) })
		}
	}
}
