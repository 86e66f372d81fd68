// Package cluster reads and writes cluster.json, and starts the nodes it describes.
package cluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// Node is one store or cache. A store has an Endpoint; a cache has HTTP, and Etcd if it serves that too.
type Node struct {
	Name     string   `json:"name"`
	Endpoint string   `json:"endpoint,omitempty"`
	HTTP     string   `json:"http,omitempty"`
	Etcd     string   `json:"etcd,omitempty"`
	PID      int      `json:"pid"`
	Argv     []string `json:"argv"`
	DataDir  string   `json:"data_dir,omitempty"`
	// Socket, if set, is a listening socket that the node inherits, as it would from systemd.
	Socket *os.File `json:"-"`
}

// Description is the contents of cluster.json.
type Description struct {
	System string `json:"system,omitempty"`
	Stores []Node `json:"stores"`
	Caches []Node `json:"caches"`
	CA     string `json:"ca,omitempty"`
	Cert   string `json:"cert,omitempty"`
	Key    string `json:"key,omitempty"`
}

// Path is where the description of the cluster in dir lives.
func Path(dir string) string { return filepath.Join(dir, "cluster.json") }

// Read loads the description of the cluster in dir.
func Read(dir string) (Description, error) {
	var d Description
	text, err := os.ReadFile(Path(dir))
	if err != nil {
		return d, err
	}
	return d, json.Unmarshal(text, &d)
}

// Write saves the description atomically, because its appearance means "ready".
func (d Description) Write(dir string) error {
	text, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	partial := Path(dir) + ".partial"
	if err := os.WriteFile(partial, text, 0o644); err != nil {
		return err
	}
	return os.Rename(partial, Path(dir))
}

// Endpoints lists the stores' URLs.
func (d Description) Endpoints() []string {
	var urls []string
	for _, store := range d.Stores {
		urls = append(urls, store.Endpoint)
	}
	return urls
}

// HTTPClient trusts the cluster's CA and presents its administrator's certificate, if it has them.
func (d Description) HTTPClient() (*http.Client, error) {
	config, err := d.TLS()
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}, err
}

// TLS is nil for a cluster without it.
func (d Description) TLS() (*tls.Config, error) {
	if d.CA == "" {
		return nil, nil
	}
	ca, err := os.ReadFile(d.CA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	certificate, err := tls.LoadX509KeyPair(d.Cert, d.Key)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}, err
}

// URL is where the node answers /readyz.
func (n Node) URL() string {
	if n.Endpoint != "" {
		return n.Endpoint
	}
	return n.HTTP
}

// Process is a running node.
type Process struct {
	*os.Process
	// Exited is closed once the process has been reaped, so its ports are free.
	Exited chan struct{}
}

// Start runs the node's command line, appending its output to NAME.log in logDir.
func (n *Node) Start(logDir string) (*Process, error) {
	log, err := os.OpenFile(filepath.Join(logDir, n.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	// A cache's witness of etcd must not outlast the run. It is no flag, which an earlier release would not know.
	command.Env = append(os.Environ(), "TIDEMARK_STATE_DIR="+logDir)
	if n.Socket != nil {
		command.ExtraFiles, command.Env = []*os.File{n.Socket}, append(command.Env, "LISTEN_FDS=1")
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	n.PID = command.Process.Pid
	process := &Process{command.Process, make(chan struct{})}
	go func() {
		_ = command.Wait()
		close(process.Exited)
	}()
	return process, nil
}

// Stop sends the signal and waits for the process to end.
func (p *Process) Stop(signal os.Signal) {
	_ = p.Signal(signal)
	<-p.Exited
}

// AwaitOK polls url until it answers 200, the process ends or ctx does.
func (p *Process) AwaitOK(ctx context.Context, client *http.Client, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	for {
		response, err := client.Do(request)
		if err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
			err = fmt.Errorf("status %s", response.Status)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s never became ready: %w", url, err)
		case <-p.Exited:
			return fmt.Errorf("the process behind %s exited; see its log", url)
		case <-time.After(25 * time.Millisecond):
		}
	}
}
