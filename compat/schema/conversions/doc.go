// Package conversions checks what crates/kube sends against Kubernetes' own codecs:
//
//	go test ./conversions -seed 7 -rounds 1000
package conversions
