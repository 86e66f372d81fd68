package suite

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"
)

// link is one certificate of a chain, before it is signed.
type link struct {
	x509.Certificate
	key crypto.Signer
	// rewrite changes the fields that the signature covers, in ways that Go's own writer will not.
	rewrite func(fields []asn1.RawValue) []asn1.RawValue
}

// chain is a client's certificates, and the root that is listed for it.
type chain struct {
	// description lists how it differs from an ordinary chain.
	description []string
	shown       tls.Certificate
	listed      []byte
	// hasWeakSigner marks keys that Go still takes and Tidemark does not.
	hasWeakSigner bool
}

func (c chain) listedPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.listed})
}

// isTrustedByThisGo is the verdict of the verifier that the newest kube-apiserver is built with.
func (c chain) isTrustedByThisGo() bool {
	shown, err := x509.ParseCertificates(slices.Concat(c.shown.Certificate...))
	if err != nil {
		return false
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	options.Roots.AppendCertsFromPEM(c.listedPEM())
	for _, intermediate := range shown[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = shown[0].Verify(options)
	return err == nil
}

func sure[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}

func curveKey(curve elliptic.Curve) crypto.Signer { return sure(ecdsa.GenerateKey(curve, rand.Reader)) }

var rsaKey = sync.OnceValue(func() crypto.Signer { return sure(rsa.GenerateKey(rand.Reader, 2048)) })

// plainLinks is an ordinary chain of an administrator, from the leaf to the root.
func plainLinks(name string, intermediates int) (links []*link) {
	for level := range intermediates + 2 {
		l := &link{key: curveKey(elliptic.P256()), Certificate: x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: fmt.Sprint(name, ".", level)},
			NotBefore: time.Now().AddDate(0, 0, -2), NotAfter: time.Now().AddDate(0, 0, 2),
			BasicConstraintsValid: true, IsCA: true, MaxPathLen: -1, KeyUsage: x509.KeyUsageCertSign,
		}}
		if level == 0 {
			l.Subject.Organization, l.IsCA, l.KeyUsage = []string{"system:masters"}, false, x509.KeyUsageDigitalSignature
		}
		links = append(links, l)
	}
	return links
}

// signLinks fails if the links contradict themselves, or if kube-apiserver would not start with their root.
func signLinks(links []*link) (c chain, err error) {
	for level, l := range links {
		signer := links[min(level+1, len(links)-1)]
		der, err := x509.CreateCertificate(rand.Reader, &l.Certificate, &x509.Certificate{Subject: signer.Subject}, l.key.Public(), signer.key)
		if err != nil {
			return c, err
		}
		if l.rewrite != nil {
			var whole struct {
				Fields    []asn1.RawValue
				Algorithm asn1.RawValue
				Signature asn1.BitString
			}
			sure(asn1.Unmarshal(der, &whole))
			whole.Fields = l.rewrite(whole.Fields)
			// With a signer that uses another hash, this makes a bad signature, which is a case too.
			digest := sha256.Sum256(sure(asn1.Marshal(whole.Fields)))
			signature, err := signer.key.Sign(rand.Reader, digest[:], crypto.SHA256)
			if err != nil {
				return c, err
			}
			whole.Signature = asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}
			der = sure(asn1.Marshal(whole))
		}
		c.shown.Certificate = append(c.shown.Certificate, der)
	}
	root := len(links) - 1
	c.listed, c.shown.Certificate, c.shown.PrivateKey = c.shown.Certificate[root], c.shown.Certificate[:root], links[0].key
	_, err = x509.ParseCertificate(c.listed)
	return c, err
}

var (
	kubernetesUID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 57683, 2}
	privateOID    = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}
)

func extension(id asn1.ObjectIdentifier, critical bool, value ...byte) func(*link) {
	return func(l *link) {
		l.ExtraExtensions = append(l.ExtraExtensions, pkix.Extension{Id: id, Critical: critical, Value: value})
	}
}

// standard is an extension below 2.5.29.
func standard(number int, critical bool, value ...byte) func(*link) {
	return extension(asn1.ObjectIdentifier{2, 5, 29, number}, critical, value...)
}

func attributes(id asn1.ObjectIdentifier, tag int, values ...string) func(*link) {
	return func(l *link) {
		for _, value := range values {
			l.Subject.ExtraNames = append(l.Subject.ExtraNames, pkix.AttributeTypeAndValue{Type: id, Value: asn1.RawValue{Tag: tag, Bytes: []byte(value)}})
		}
	}
}

// twoNames keeps the subject unique, since roots that share one are trusted only once they have been probed.
func twoNames(l *link) {
	attributes(asn1.ObjectIdentifier{2, 5, 4, 3}, asn1.TagUTF8String, "first", "last of "+l.Subject.CommonName)(l)
}

func usages(all ...x509.ExtKeyUsage) func(*link) { return func(l *link) { l.ExtKeyUsage = all } }

func pathLength(most int) func(*link) {
	return func(l *link) { l.MaxPathLen, l.MaxPathLenZero = most, most == 0 }
}

func rewritten(change func([]asn1.RawValue) []asn1.RawValue) func(*link) {
	return func(l *link) { l.rewrite = change }
}

type oddity struct {
	name  string
	apply func(*link)
}

// oddities are the ways in which one certificate may differ from an ordinary one.
var oddities = []oddity{
	{"CA:TRUE", func(l *link) { l.IsCA = true }},
	{"CA:FALSE", func(l *link) { l.IsCA = false }},
	{"no basic constraints", func(l *link) { l.BasicConstraintsValid = false }},
	{"pathlen:0", pathLength(0)},
	{"pathlen:1", pathLength(1)},
	{"no key usages", func(l *link) { l.KeyUsage = 0 }},
	{"only digitalSignature", func(l *link) { l.KeyUsage = x509.KeyUsageDigitalSignature }},
	{"only decipherOnly", func(l *link) { l.KeyUsage = x509.KeyUsageDecipherOnly }},
	{"for clients", usages(x509.ExtKeyUsageClientAuth)},
	{"for servers", usages(x509.ExtKeyUsageServerAuth)},
	{"for servers and clients", usages(x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)},
	{"for any use", usages(x509.ExtKeyUsageAny)},
	{"for an unknown use", func(l *link) { l.UnknownExtKeyUsage = []asn1.ObjectIdentifier{privateOID} }},
	{"an empty list of uses", standard(37, false, 0x30, 0)},
	{"expired", func(l *link) { l.NotAfter = time.Now().AddDate(0, 0, -1) }},
	{"not yet valid", func(l *link) { l.NotBefore = time.Now().AddDate(0, 0, 1) }},
	{"valid from 1960 to 9999", func(l *link) {
		l.NotBefore, l.NotAfter = time.Date(1960, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	}},
	{"an unknown extension", extension(privateOID, false, 5, 0)},
	{"an unknown critical extension", extension(privateOID, true, 5, 0)},
	{"a repeated extension", func(l *link) { extension(privateOID, false, 5, 0)(l); extension(privateOID, false, 5, 0)(l) }},
	{"a critical key identifier", standard(14, true, 4, 1, 7)},
	{"a critical issuer's name", standard(18, true, 0x30, 3, 0x82, 1, 'a')},
	{"a malformed issuer's name", standard(18, false, 5, 0)},
	{"malformed key usages", standard(15, false, 5, 0)},
	{"malformed basic constraints", standard(19, false, 5, 0)},
	{"a revocation list", func(l *link) { l.CRLDistributionPoints = []string{"http://ca.example/list"} }},
	{"a link to its issuer", func(l *link) { l.IssuingCertificateURL = []string{"http://ca.example/ca"} }},
	{"only an unknown sort of alternative name, critical", standard(17, true, 0x30, 3, 0x88, 1, 42)},
	{"an address of five bytes", standard(17, false, 0x30, 7, 0x87, 5, 1, 2, 3, 4, 5)},
	{"a domain that is not ASCII", standard(17, false, 0x30, 4, 0x82, 2, 0xc3, 0xa9)},
	{"constraints on subjects", standard(30, false, 0x30, 8, 0xa0, 6, 0x30, 4, 0xa4, 2, 0x30, 0)},
	{"constraints on subjects, critical", standard(30, true, 0x30, 8, 0xa0, 6, 0x30, 4, 0xa4, 2, 0x30, 0)},
	{"empty name constraints", standard(30, false, 0x30, 0)},
	{"version 1", rewritten(func(fields []asn1.RawValue) []asn1.RawValue { return fields[1:7] })},
	{"a negative serial number", rewritten(func(fields []asn1.RawValue) []asn1.RawValue {
		return slices.Replace(fields, 1, 2, asn1.RawValue{Tag: asn1.TagInteger, Bytes: []byte{0xff}})
	})},
	{"one UID", attributes(kubernetesUID, asn1.TagUTF8String, "a")},
	{"two UIDs", attributes(kubernetesUID, asn1.TagUTF8String, "a", "b")},
	{"an empty UID", attributes(kubernetesUID, asn1.TagUTF8String, "")},
	{"two names", twoNames},
	{"a group in Latin-1", attributes(asn1.ObjectIdentifier{2, 5, 4, 10}, asn1.TagT61String, "caf\xe9")},
	{"a group in UTF-16", attributes(asn1.ObjectIdentifier{2, 5, 4, 10}, asn1.TagBMPString, "\x00o\x00p\x00s")},
	{"an unprintable PrintableString", attributes(asn1.ObjectIdentifier{2, 5, 4, 11}, asn1.TagPrintableString, "a_b")},
	{"SHA-1", func(l *link) { l.SignatureAlgorithm = x509.ECDSAWithSHA1 }},
	{"SHA-512", func(l *link) { l.SignatureAlgorithm = x509.ECDSAWithSHA512 }},
	{"P-384", func(l *link) { l.key = curveKey(elliptic.P384()) }},
	{"P-521", func(l *link) { l.key = curveKey(elliptic.P521()) }},
	{"Ed25519", func(l *link) { _, l.key, _ = ed25519.GenerateKey(nil) }},
	{"RSA", func(l *link) { l.key = rsaKey() }},
}

// drawChain draws a chain whose certificates all have name in theirs.
func (r *requests) drawChain(name string) chain {
	for {
		links := plainLinks(name, r.IntN(3))
		var description []string
		say := func(level int, what ...any) {
			description = append(description, fmt.Sprintf("%d of %d: %v", level+1, len(links), what))
		}
		signer, isWeak, theme := 1+r.IntN(len(links)-1), false, r.IntN(16)
		switch {
		case theme < 4:
			r.drawNames(links, say)
		case theme < 7:
			r.drawPolicies(links, say)
		case theme == 7 && r.oneIn(4):
			links[signer].key, isWeak = pick(r, curveKey(elliptic.P224()), crypto.Signer(sure(rsa.GenerateKey(rand.Reader, 1024)))), true
			say(signer, "a weak key")
		case theme == 7:
			algorithm := pick(r, x509.SHA1WithRSA, x509.SHA384WithRSA, x509.SHA256WithRSAPSS, x509.SHA512WithRSAPSS)
			links[signer].key, links[signer-1].SignatureAlgorithm = rsaKey(), algorithm
			say(signer-1, algorithm)
		default:
			for range 1 + r.IntN(2) {
				level, odd := r.IntN(len(links)), pick(r, oddities...)
				odd.apply(links[level])
				say(level, odd.name)
			}
		}
		c, err := signLinks(links)
		if err != nil {
			continue
		}
		shown := c.shown.Certificate
		switch arrangement := r.IntN(24); {
		case isWeak:
		case arrangement == 0:
			c.shown.Certificate, description = append(shown, c.listed), append(description, "the root is shown too")
		case arrangement == 1:
			slices.Reverse(shown[1:])
			description = append(description, "in reverse order")
		case arrangement == 2:
			c.shown.Certificate, description = shown[:1], append(description, "only the leaf is shown")
		case arrangement == 3:
			level := r.IntN(len(shown))
			if _, err := x509.ParseCertificate(shown[level]); err == nil {
				c.listed = shown[level]
				say(level, "listed in place of the root")
			}
		case arrangement == 4:
			c.listed, description = sure(signLinks(plainLinks(name, len(links)-2))).listed, append(description, "another root of the same name is listed")
		case arrangement == 5 && len(links) > 2:
			links[1].NotAfter = time.Now().AddDate(0, 0, -1)
			c.shown.Certificate = slices.Insert(shown, 1, sure(signLinks(links)).shown.Certificate[1])
			say(1, "an expired copy comes first")
		}
		c.description, c.hasWeakSigner = description, isWeak
		return c
	}
}

// drawNames gives alternative names to some links, and constraints on them to one or two.
func (r *requests) drawNames(links []*link, say func(int, ...any)) {
	sort := r.IntN(4)
	for level, l := range links {
		if level > 0 && !r.oneIn(4) {
			continue
		}
		domain := pick(r, "corp.example", "a.corp.example", "A.Corp.example", "*.corp.example", "xcorp.example", "other.example", "a..corp.example", "a_b.corp.example")
		switch pick(r, sort, sort, sort, r.IntN(4)) {
		case 0:
			l.DNSNames = []string{domain}
		case 1:
			l.EmailAddresses = []string{pick(r, "ann@", "Ann@", "ann@", "", ".ann@") + domain}
		case 2:
			l.URIs = []*url.URL{sure(url.Parse(pick(r, "spiffe://"+domain+"/a", "https://ann@"+domain+":8/a?b", "https://"+domain, "urn:a:b", "https://10.0.0.1")))}
		case 3:
			l.IPAddresses = []net.IP{net.ParseIP(pick(r, "10.0.0.1", "10.1.0.1", "192.0.2.1", "fd00::1"))}
		}
		say(level, l.DNSNames, l.EmailAddresses, l.URIs, l.IPAddresses)
	}
	for range 1 + r.IntN(2) {
		level, excludes := 1+r.IntN(len(links)-1), r.oneIn(2)
		l, side := links[level], map[bool]int{true: 1}[excludes]
		domain := pick(r, "corp.example", ".corp.example", "a.corp.example", "EXAMPLE", "")
		if sort == 1 && r.oneIn(2) {
			domain = "ann@corp.example"
		}
		lists := [][2]*[]string{
			{&l.PermittedDNSDomains, &l.ExcludedDNSDomains}, {&l.PermittedEmailAddresses, &l.ExcludedEmailAddresses}, {&l.PermittedURIDomains, &l.ExcludedURIDomains},
		}
		if sort == 3 {
			domain = pick(r, "10.0.0.0/16", "10.0.0.0/15", "0.0.0.0/0", "fd00::/8")
			_, network, _ := net.ParseCIDR(domain)
			list := [2]*[]*net.IPNet{&l.PermittedIPRanges, &l.ExcludedIPRanges}[side]
			*list = append(*list, network)
		} else {
			*lists[sort][side] = append(*lists[sort][side], domain)
		}
		l.PermittedDNSDomainsCritical = r.oneIn(2)
		say(level, [2]string{"permits", "excludes"}[side], [4]string{"DNS", "email", "URI", "IP"}[sort], domain)
	}
}

// drawPolicies gives each link policies, and rules about those of the links below it.
func (r *requests) drawPolicies(links []*link, say func(int, ...any)) {
	a, b, every := asn1.ObjectIdentifier{1, 2, 3}, asn1.ObjectIdentifier{1, 2, 4}, asn1.ObjectIdentifier{2, 5, 29, 32, 0}
	type list = [][]asn1.ObjectIdentifier
	for level, l := range links {
		add := func(number int, what string, value []byte) {
			standard(number, r.oneIn(2), value...)(l)
			say(level, what, fmt.Sprintf("%x", value))
		}
		if !r.oneIn(8) {
			add(32, "policies", sure(asn1.Marshal(pick(r, list{{a}}, list{{a}}, list{{b}}, list{{a}, {b}}, list{{every}}, list{{every}}))))
		}
		if r.oneIn(3) {
			add(33, "mappings", sure(asn1.Marshal(pick(r, list{{a, b}}, list{{b, a}}, list{{a, a}, {a, b}}, list{{a, every}}))))
		}
		if !r.oneIn(3) {
			add(36, "constraints", []byte{0x30, 6, 0x80, 1, byte(r.IntN(3)), 0x81, 1, byte(r.IntN(2))})
		}
		if r.oneIn(3) {
			add(54, "inhibits any", []byte{2, 1, byte(r.IntN(2))})
		}
	}
}
