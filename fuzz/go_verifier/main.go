// Command go_verifier gives Go's verdict on each chain that the fuzz target x509 sends it.
//
// A line of input has a root, a client's certificate and any intermediates, in hexadecimal DER.
// A line of output says why that client is refused, or is empty.
package main

import (
	"bufio"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"time"
)

// The same as NOW in the target.
var now = time.Unix(1_900_000_000, 0)

func verify(chain []string) error {
	options := x509.VerifyOptions{
		Roots:         x509.NewCertPool(),
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		CurrentTime:   now,
	}
	var client *x509.Certificate
	for place, text := range chain {
		der, err := hex.DecodeString(text)
		if err != nil {
			panic(err)
		}
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return fmt.Errorf("unparsable: %w", err)
		}
		switch place {
		case 0:
			options.Roots.AddCert(certificate)
		case 1:
			client = certificate
		default:
			options.Intermediates.AddCert(certificate)
		}
	}
	_, err := client.Verify(options)
	return err
}

func main() {
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		if err := verify(strings.Fields(lines.Text())); err != nil {
			fmt.Printf("%q\n", err)
		} else {
			fmt.Println()
		}
	}
}
