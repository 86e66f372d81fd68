// Package pki issues throwaway certificates. It uses P-256, whose handshakes are the cheapest for a Go server.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"
)

// Pair is a certificate and its private key, as PEM.
type Pair struct{ Cert, Key []byte }

// Save writes the two files.
func (p Pair) Save(certPath, keyPath string) error {
	return errors.Join(os.WriteFile(certPath, p.Cert, 0o600), os.WriteFile(keyPath, p.Key, 0o600))
}

// Authority signs certificates.
type Authority struct {
	Pair
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// NewAuthority makes a self-signed authority.
func NewAuthority(name string) *Authority {
	a := &Authority{certificate: template(name), key: newKey()}
	a.certificate.IsCA, a.certificate.BasicConstraintsValid, a.certificate.KeyUsage = true, true, x509.KeyUsageCertSign
	a.Pair = a.sign(a.certificate, a.key)
	return a
}

// AuthorityOf is the authority with this certificate and key, which NewAuthority made.
func AuthorityOf(pair Pair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, err
	}
	return &Authority{pair, parsed.Leaf, parsed.PrivateKey.(*ecdsa.PrivateKey)}, nil
}

// Client issues a certificate for a user, who belongs to groups.
func (a *Authority) Client(user string, groups ...string) Pair {
	leaf := template(user)
	leaf.Subject.Organization = groups
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	return a.sign(leaf, newKey())
}

// Server issues a certificate that is valid for hosts, and that its holder may also show as a client.
func (a *Authority) Server(name string, hosts ...string) Pair {
	leaf := template(name)
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	return a.sign(leaf, newKey())
}

func (a *Authority) sign(leaf *x509.Certificate, key *ecdsa.PrivateKey) Pair {
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	return Pair{
		Cert: encode("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, leaf, a.certificate, key.Public(), a.key))),
		Key:  encode("EC PRIVATE KEY", must(x509.MarshalECPrivateKey(key))),
	}
}

func template(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().AddDate(0, 0, -1),
		NotAfter:  time.Now().AddDate(1, 0, 0),
	}
}

func newKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// must is for calls that can fail only through a mistake in this package.
func must[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}
