package suite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	typedcore "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/client-go/tools/events"
	"k8s.io/client-go/tools/record"

	"tidemark/compat/internal/harness"
)

func TestClientGoWritesBuiltInKindsAsProtobufAndRecordsEvents(t *testing.T) {
	t.Parallel()
	tidemark, ctx := harness.Up(t, "--stores", "1", "--tls"), harness.Context(t)
	config, err := clientcmd.BuildConfigFromFlags("", tidemark.Kubeconfig)
	require.NoError(t, err)
	config.QPS = -1
	clients := kubernetes.NewForConfigOrDie(config)
	maps := clients.CoreV1().ConfigMaps("default")

	created, err := maps.Create(ctx, &core.ConfigMap{ObjectMeta: meta.ObjectMeta{GenerateName: "a-"}, BinaryData: map[string][]byte{"a": {0xff}}}, meta.CreateOptions{})
	require.NoError(t, err)
	assert.Equal(t, []byte{0xff}, created.BinaryData["a"])
	unchanged, err := maps.Update(ctx, created, meta.UpdateOptions{})
	require.NoError(t, err)
	assert.Equal(t, created, unchanged)
	labelled, err := metadata.NewForConfigOrDie(config).Resource(core.SchemeGroupVersion.WithResource("configmaps")).Namespace("default").
		Patch(ctx, created.Name, types.MergePatchType, []byte(`{"metadata":{"labels":{"a":"b"}}}`), meta.PatchOptions{})
	require.NoError(t, err)
	read, err := maps.Get(ctx, created.Name, meta.GetOptions{})
	require.NoError(t, err)
	assert.Equal(t, &core.ConfigMap{ObjectMeta: labelled.ObjectMeta, BinaryData: created.BinaryData}, read)

	// Each recorder counts a repeated event with a strategic merge patch.
	older, newer := record.NewBroadcaster(record.WithContext(ctx)), events.NewBroadcaster(&events.EventSinkImpl{Interface: clients.EventsV1()})
	older.StartRecordingToSink(&typedcore.EventSinkImpl{Interface: clients.CoreV1().Events("")})
	require.NoError(t, newer.StartRecordingToSinkWithContext(ctx))
	for range 2 {
		older.NewRecorder(scheme.Scheme, core.EventSource{Component: "test"}).Event(read, "Normal", "Older", "hello")
		newer.NewRecorder(scheme.Scheme, "example.com/test").Eventf(read, nil, "Normal", "Newer", "Greet", "hello")
	}
	harness.Eventually(t, func() error {
		described := harness.MustRun(t, "", harness.Kubectl(t, tidemark.Kubeconfig, "describe", "configmap", read.Name)...)
		if strings.Count(described, "(x2 over") != 2 {
			return fmt.Errorf("not both events are counted twice: %s", described)
		}
		return nil
	})

	assert.True(t, errors.IsConflict(maps.Delete(ctx, read.Name, *meta.NewRVDeletionPrecondition(created.ResourceVersion))))
	assert.NoError(t, maps.Delete(ctx, read.Name, meta.DeleteOptions{DryRun: []string{meta.DryRunAll}}))
	assert.NoError(t, maps.Delete(ctx, read.Name, *meta.NewPreconditionDeleteOptions(string(read.UID))))
	assert.True(t, errors.IsNotFound(maps.Delete(ctx, read.Name, meta.DeleteOptions{})))
}
