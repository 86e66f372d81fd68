package conversions

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/utils/ptr"

	"tidemark/compat/schema/kinds"
)

var (
	seed   = flag.Uint64("seed", rand.Uint64(), "of the random objects")
	rounds = flag.Int("rounds", 20, "objects of each kind")
)

func TestTheTableIsThatOfTheGoTypes(t *testing.T) {
	table, err := os.ReadFile("../../../crates/kube/src/protobuf/schema.txt")
	require.NoError(t, err)
	require.True(t, string(table) == kinds.Table(), "run cmd/generate again")
}

// Whichever way an object is stored, its answers are Go's: byte for byte in protobuf, and as
// values in JSON.
func TestRandomObjectsOfEveryKind(t *testing.T) {
	t.Logf("-seed %d", *seed)
	ask := startAnswers(t)
	for number, kind := range kinds.All() {
		t.Run(kind.GroupVersion().String()+"/"+kind.Kind, func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, uint64(number)))
			for round := range *rounds {
				value := reflect.New(kind.Type)
				filler{random, []float64{0, 0.3, 0.6, 0.8, 1}[round%5]}.fill(value.Elem(), 0)
				object := value.Interface().(runtime.Object)
				object.GetObjectKind().SetGroupVersionKind(kind.GroupVersionKind)
				object.(metav1.Object).SetName("name")
				object.(metav1.Object).SetResourceVersion("")
				// An answer in the stored encoding is what was written. One in the other encoding is
				// what Go makes of the stored bytes, which may differ: a nil can come back empty.
				asJSON, asProtobuf := toJSON(t, object), toProtobuf(t, object)
				checkAnswers(t, ask(t, kind, asJSON), object, decode(t, asJSON), true)
				checkAnswers(t, ask(t, kind, asProtobuf), decode(t, asProtobuf), object, false)
			}
		})
	}
}

func decode(t *testing.T, stored []byte) runtime.Object {
	object, kind, err := scheme.Codecs.UniversalDeserializer().Decode(stored, nil, nil)
	require.NoError(t, err)
	object.GetObjectKind().SetGroupVersionKind(*kind)
	// kube-apiserver does this as it converts from its internal type.
	if set, ok := object.(*appsv1.StatefulSet); ok {
		for i := range set.Spec.VolumeClaimTemplates {
			set.Spec.VolumeClaimTemplates[i].TypeMeta = metav1.TypeMeta{APIVersion: "v1", Kind: "PersistentVolumeClaim"}
		}
	}
	return object
}

func checkAnswers(t *testing.T, answers map[string][]byte, inJSON, inProtobuf runtime.Object, isStoredAsJSON bool) {
	for encoding, object := range map[string]runtime.Object{"JSON": inJSON, "protobuf": inProtobuf} {
		object = object.DeepCopyObject()
		object.(metav1.Object).SetResourceVersion("7")
		// kube-apiserver applies this default when it reads a job.
		if job, ok := object.(*batchv1.Job); ok && len(job.Labels) == 0 {
			job.Labels = job.Spec.Template.Labels
		}
		kind := object.GetObjectKind().GroupVersionKind()
		list, err := scheme.Scheme.New(kind.GroupVersion().WithKind(kind.Kind + "List"))
		require.NoError(t, err)
		metadata := object.(metav1.ObjectMetaAccessor).GetObjectMeta().(*metav1.ObjectMeta)
		partial := &metav1.PartialObjectMetadata{ObjectMeta: *metadata}
		partial.SetGroupVersionKind(metav1.SchemeGroupVersion.WithKind("PartialObjectMetadata"))

		checkFormat(t, answers, "Object", encoding, object, list, isStoredAsJSON)
		checkFormat(t, answers, "Metadata", encoding, partial, &metav1.PartialObjectMetadataList{}, isStoredAsJSON)
	}
}

func checkFormat(t *testing.T, answers map[string][]byte, shape, encoding string, object, list runtime.Object, isStoredAsJSON bool) {
	kind := object.GetObjectKind().GroupVersionKind()
	// A continue token is ours to spell.
	var page struct{ Metadata metav1.ListMeta }
	require.NoError(t, json.Unmarshal(answers[shape+" JSON list"], &page))
	require.NotEmpty(t, page.Metadata.Continue)
	list.GetObjectKind().SetGroupVersionKind(kind.GroupVersion().WithKind(kind.Kind + "List"))
	require.NoError(t, meta.SetList(list, []runtime.Object{object, object}))
	*list.(metav1.ListMetaAccessor).GetListMeta().(*metav1.ListMeta) = metav1.ListMeta{
		ResourceVersion:    "9",
		Continue:           page.Metadata.Continue,
		RemainingItemCount: ptr.To[int64](3),
		ShardInfo:          &metav1.ShardInfo{Selector: "shards"},
	}
	if encoding == "JSON" {
		require.Equal(t, values(t, toJSON(t, object)), values(t, answers[shape+" JSON get"]), shape)
		// Only an object that was stored as JSON names its type in a list.
		if shape == "Object" && !isStoredAsJSON {
			require.NoError(t, meta.EachListItem(list, func(item runtime.Object) error {
				item.GetObjectKind().SetGroupVersionKind(schema.GroupVersionKind{})
				return nil
			}))
		}
		require.Equal(t, values(t, toJSON(t, list)), values(t, answers[shape+" JSON list"]), shape)
		return
	}
	require.Equal(t, toProtobuf(t, object), answers[shape+" protobuf get"], shape)
	require.Equal(t, toProtobuf(t, list), answers[shape+" protobuf list"], shape)

	bookmark := func(revision string, annotations map[string]string) runtime.Object {
		empty := reflect.New(reflect.TypeOf(object).Elem()).Interface().(runtime.Object)
		empty.GetObjectKind().SetGroupVersionKind(kind)
		empty.(metav1.Object).SetResourceVersion(revision)
		empty.(metav1.Object).SetAnnotations(annotations)
		return empty
	}
	busy := apierrors.NewTooManyRequests("busy", 2).Status()
	busy.TypeMeta = metav1.TypeMeta{APIVersion: "v1", Kind: "Status"}
	watch := bytes.Join([][]byte{
		frame(t, "MODIFIED", object),
		frame(t, "BOOKMARK", bookmark("8", nil)),
		frame(t, "BOOKMARK", bookmark("9", map[string]string{metav1.InitialEventsAnnotationKey: "true"})),
		frame(t, "ERROR", &busy),
	}, nil)
	require.Equal(t, watch, answers[shape+" protobuf watch"], shape)
}

func frame(t *testing.T, eventType string, object runtime.Object) []byte {
	event, err := (&metav1.WatchEvent{Type: eventType, Object: runtime.RawExtension{Raw: toProtobuf(t, object)}}).Marshal()
	require.NoError(t, err)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(event))), event...)
}

func toProtobuf(t *testing.T, object runtime.Object) []byte {
	encoded, err := runtime.Encode(protobuf.NewSerializer(scheme.Scheme, scheme.Scheme), object)
	require.NoError(t, err)
	return encoded
}

func toJSON(t *testing.T, object runtime.Object) []byte {
	encoded, err := json.Marshal(object)
	require.NoError(t, err)
	return encoded
}

func values(t *testing.T, text []byte) (parsed any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&parsed), "%s", text)
	return parsed
}

// startAnswers runs crates/kube/examples/answers.rs, and returns the way to ask it.
func startAnswers(t *testing.T) func(*testing.T, kinds.Kind, []byte) map[string][]byte {
	command := exec.Command("cargo", "run", "--quiet", "--package", "tidemark-kube", "--example", "answers")
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		_, _ = io.Copy(io.Discard, output)
		require.NoError(t, command.Wait())
	})
	lines := json.NewDecoder(bufio.NewReader(output))
	return func(t *testing.T, kind kinds.Kind, stored []byte) (answers map[string][]byte) {
		_, err := fmt.Fprintln(input, kind.GroupVersion(), kind.Kind, base64.StdEncoding.EncodeToString(stored))
		require.NoError(t, err)
		require.NoError(t, lines.Decode(&answers))
		return answers
	}
}
