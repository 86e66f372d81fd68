// Command protobuf-encoder is the filter behind `tidemark bench --encoder`: it turns JSON objects into what
// kube-apiserver stores by default. Both ways, each object follows its length as a big-endian uint32.
package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"os"

	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/client-go/kubernetes/scheme"
)

func main() {
	if err := encode(); err != nil {
		log.Fatal(err)
	}
}

func encode() error {
	input, decoder := bufio.NewReaderSize(os.Stdin, 1<<16), scheme.Codecs.UniversalDeserializer()
	encoder := protobuf.NewSerializer(scheme.Scheme, scheme.Scheme)
	for {
		var length uint32
		if err := binary.Read(input, binary.BigEndian, &length); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		text := make([]byte, length)
		if _, err := io.ReadFull(input, text); err != nil {
			return err
		}
		object, _, err := decoder.Decode(text, nil, nil)
		if err != nil {
			return err
		}
		var stored bytes.Buffer
		if err := encoder.Encode(object, &stored); err != nil {
			return err
		}
		if _, err := os.Stdout.Write(append(binary.BigEndian.AppendUint32(nil, uint32(stored.Len())), stored.Bytes()...)); err != nil {
			return err
		}
	}
}
