package peer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"tidemark/compat/internal/cluster"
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
// P-256 is used because its handshakes are the cheapest for a Go server.
func WriteCredentials(dir string, hosts []string) error {
	caKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	valid := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject:   pkix.Name{CommonName: name},
			NotBefore: time.Now().AddDate(0, 0, -1),
			NotAfter:  time.Now().AddDate(1, 0, 0),
		}
	}
	ca, leaf := valid("peer-ca"), valid("peer")
	ca.IsCA, ca.BasicConstraintsValid, ca.KeyUsage = true, true, x509.KeyUsageCertSign
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	caDER, caErr := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, ca, key.Public(), caKey)
	keyDER, keyErr := x509.MarshalECPrivateKey(key)
	if err := errors.Join(caErr, leafErr, keyErr, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	write := func(file, kind string, der []byte) error {
		return os.WriteFile(filepath.Join(dir, file), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	return errors.Join(
		write(CAFile, "CERTIFICATE", caDER),
		write(CertFile, "CERTIFICATE", leafDER),
		write(KeyFile, "EC PRIVATE KEY", keyDER),
		os.WriteFile(filepath.Join(dir, policyFile), []byte(allowEveryone), 0o600),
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
