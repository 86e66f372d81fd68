// Command generate writes the schema table of crates/kube from Kubernetes' Go types:
//
//	go run ./cmd/generate > ../../crates/kube/src/protobuf/schema.txt
package main

import (
	"fmt"

	"tidemark/compat/schema/kinds"
)

func main() {
	fmt.Print(kinds.Table())
}
