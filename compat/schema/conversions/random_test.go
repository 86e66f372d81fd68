package conversions

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
)

// filler sets a share of an object's fields, and leaves the others zero or absent.
type filler struct {
	*rand.Rand
	share float64
}

func pick[T any](f filler, choices ...T) T {
	return choices[f.IntN(len(choices))]
}

func (f filler) text() string {
	return pick(f, "", "a", "b", "B", "web-1", "<a&b>", "\"\\/\n\t\x00\x7f", "é😀\u2028", strings.Repeat("long", f.IntN(80)))
}

func (f filler) time() time.Time {
	seconds := pick(f, 0, -1, f.Int64N(4e9), 253402300799, -62135596799)
	return time.Unix(seconds, 1000*f.Int64N(1e6))
}

func (f filler) rawJSON() []byte {
	return []byte(pick(f, `{}`, `{"f:a":{".":{}},"k:{\"name\":\"x\"}":{}}`, `[1,2.5,null,true]`, `"text"`))
}

func (f filler) fill(value reflect.Value, depth int) {
	if depth > 0 && (f.Float64() > f.share || depth > 24) {
		return
	}
	switch target := value.Addr().Interface().(type) {
	case *metav1.TypeMeta:
	case *metav1.Time:
		target.Time = f.time().Truncate(time.Second)
	case *metav1.MicroTime:
		target.Time = f.time()
	case *metav1.FieldsV1:
		target.SetRawBytes(f.rawJSON())
	case *runtime.RawExtension:
		target.Raw = f.rawJSON()
	case *resource.Quantity:
		*target = resource.MustParse(pick(f, "0", "100m", "1Gi", "-2", "1e3", "1500Mi"))
	case *intstr.IntOrString:
		*target = pick(f, intstr.FromInt32(f.Int32()-1e9), intstr.FromString(f.text()))
	default:
		f.fillByKind(value, depth+1)
	}
}

func (f filler) fillByKind(value reflect.Value, depth int) {
	switch value.Kind() {
	case reflect.String:
		value.SetString(f.text())
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Uint8:
		value.SetUint(f.Uint64N(256))
	case reflect.Int32:
		value.SetInt(pick[int64](f, 1, -1, 300, math.MaxInt32, math.MinInt32))
	case reflect.Int64:
		value.SetInt(pick[int64](f, 1, -1, f.Int64(), math.MaxInt64, math.MinInt64))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		f.fill(value.Elem(), depth)
	case reflect.Struct:
		for _, field := range value.Fields() {
			f.fill(field, depth)
		}
	case reflect.Slice:
		length := f.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for i := range length {
			f.fill(value.Index(i), depth)
		}
	case reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		for range f.IntN(4) {
			element := reflect.New(value.Type().Elem()).Elem()
			f.fill(element, depth)
			value.SetMapIndex(reflect.ValueOf(f.text()).Convert(value.Type().Key()), element)
		}
	default:
		panic(value.Type().String())
	}
}
