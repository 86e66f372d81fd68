// Package storage runs the tests that Kubernetes exports for its storage layer, with Tidemark in etcd's place.
// They have a package of their own because they change the feature gates of the whole process.
package storage
