package peer

import (
	"errors"
	"os"
	"path/filepath"

	"tidemark/compat/internal/cluster"
	"tidemark/compat/internal/pki"
)

// The files in a credentials directory.
const (
	CAFile     = "ca.pem"
	CertFile   = "cert.pem"
	KeyFile    = "key.pem"
	policyFile = "policy.jsonl"
)

const allowEveryone = `{"apiVersion":"abac.authorization.kubernetes.io/v1beta1","kind":"Policy","spec":` +
	`{"group":"system:unauthenticated","namespace":"*","resource":"*","apiGroup":"*","nonResourcePath":"*"}}` + "\n"

// WriteCredentials issues a throwaway CA and one certificate that is valid for all hosts.
func WriteCredentials(dir string, hosts []string) error {
	in := func(file string) string { return filepath.Join(dir, file) }
	authority := pki.NewAuthority("peer-ca")
	return errors.Join(
		os.MkdirAll(dir, 0o700),
		os.WriteFile(in(CAFile), authority.Cert, 0o600),
		authority.Server("peer", hosts...).Save(in(CertFile), in(KeyFile)),
		os.WriteFile(in(policyFile), []byte(allowEveryone), 0o600),
	)
}

// Describe starts the description of a peer cluster whose credentials are in dir.
func Describe(dir string) cluster.Description {
	return cluster.Description{
		System: "kube-apiserver",
		Caches: []cluster.Node{},
		CA:     filepath.Join(dir, CAFile),
		Cert:   filepath.Join(dir, CertFile),
		Key:    filepath.Join(dir, KeyFile),
	}
}
