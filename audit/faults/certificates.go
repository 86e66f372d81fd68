package faults

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"k8s.io/client-go/util/keyutil"
)

// authority issues the certificates of one run.
type authority struct{ tls.Certificate }

func newAuthority(path string) *authority {
	a := &authority{}
	a.Certificate = a.sign(&x509.Certificate{Subject: pkix.Name{CommonName: "audit"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign})
	save(a.Certificate, path)
	return a
}

// sign makes a key and its certificate. An authority that has none yet signs its own.
func (a *authority) sign(template *x509.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	signer := a.Certificate
	if signer.Leaf == nil {
		signer = tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	must(err)
	leaf, err := x509.ParseCertificate(encoded)
	must(err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

// issue makes a certificate for a user, or with a subnet for every server in it.
func (a *authority) issue(name string, groups []string, subnet string) tls.Certificate {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name, Organization: groups}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if subnet != "" {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		template.DNSNames = []string{"kubernetes.default.svc"} // By this name, caches trust each other.
		for host := range 16 {
			template.IPAddresses = append(template.IPAddresses, net.ParseIP(fmt.Sprint(subnet, host)))
		}
	}
	return a.sign(template)
}

func (a *authority) certify(user string, groups ...string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(a.Leaf)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{a.issue(user, groups, "")}}
}

// save writes path.crt and path.key.
func save(certificate tls.Certificate, path string) {
	key, err := keyutil.MarshalPrivateKeyToPEM(certificate.PrivateKey)
	must(err)
	must(os.WriteFile(path+".key", key, 0o600))
	must(os.WriteFile(path+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}), 0o644))
}
