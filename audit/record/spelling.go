package record

import (
	"encoding/json"
	"fmt"
	"strings"
)

var escapes = strings.NewReplacer(
	`"metadata"`, `"m\u0065tadata"`, `"app"`, `"\u0061pp"`, `:"a"`, `:"\u0061"`, `"nodeName":"n`, `"node\u004eame":"\u006e`)

// Bytes is the stored form of Object, spelled in one of the ways that a cache must read alike.
func (v Value) Bytes(key Key) []byte {
	o := v.Object(key)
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
		return fmt.Appendf(nil, `{"spec":%s,"metadata":{"labels":%s}}`, must(json.Marshal(o.Spec)), must(json.Marshal(o.Metadata.Labels)))
	}
	return must(json.Marshal(o))
}

func must(encoded []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return encoded
}
