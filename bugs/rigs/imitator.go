// Command imitator is a balancer that ends TLS, with kube-apiserver's settings of HTTP/2. Its arguments are its address and kube-apiserver's.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
)

func main() {
	authority, err := os.ReadFile("ca.crt")
	if err != nil {
		log.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: os.Args[2]})
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	settings := &http.HTTP2Config{MaxConcurrentStreams: 100, MaxReadFrameSize: 256 << 10, MaxReceiveBufferPerStream: 256 << 10}
	server := http.Server{Addr: os.Args[1], Handler: proxy, HTTP2: settings}
	log.Fatal(server.ListenAndServeTLS("server.crt", "server.key"))
}
