package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

var escapes = strings.NewReplacer(
	`"metadata"`, `"m\u0065tadata"`, `"app"`, `"\u0061pp"`, `:"a"`, `:"\u0061"`, `"nodeName":"n`, `"node\u004eame":"\u006e`)

// InProtobuf tells whether the value is stored as Kubernetes' protobuf, as a third of the pods are.
func (v Value) InProtobuf(key Key) bool { return Pods.Has(key) && v.mixed()>>27%3 == 0 }

// Bytes is the stored form of Object, spelled in one of the ways that a cache must read alike.
func (v Value) Bytes(key Key) []byte {
	o := v.Object(key)
	if v.InProtobuf(key) {
		return InProtobuf(o.Pod())
	}
	switch v.mixed() >> 24 % 8 {
	case 0:
		indented := must(json.MarshalIndent(o, "", "\t"))
		return []byte(strings.ReplaceAll(string(indented)+"\n", "\n", "\r\n"))
	case 1:
		return []byte(escapes.Replace(string(must(json.Marshal(o)))))
	case 2:
		o.Metadata.ResourceVersion = "123456789"
	case 3:
		// Another order, and only what the key does not tell.
		return fmt.Appendf(nil, `{"spec":%s,"metadata":{"labels":%s,"uid":%q}}`, must(json.Marshal(o.Spec)), must(json.Marshal(o.Metadata.Labels)), o.Metadata.UID)
	}
	return must(json.Marshal(o))
}

// ValueIn finds the value that stored bytes claim to be. Bytes tells whether they really are.
func ValueIn(stored []byte) Value {
	if bytes.HasPrefix(stored, []byte(ProtobufMagic)) {
		return valueInProtobuf(stored)
	}
	_, rest, _ := bytes.Cut(stored, []byte(`"activeDeadlineSeconds":`))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	number, _ := strconv.ParseInt(string(bytes.TrimSpace(digits)), 10, 64)
	return Value(number)
}

func must(encoded []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return encoded
}
