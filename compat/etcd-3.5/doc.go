// Package etcd35 pins the release of etcd 3.5 that compat/install builds. No package has it.
package etcd35
