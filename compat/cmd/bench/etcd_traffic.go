package main

import (
	"fmt"
	"net"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidemark/compat/internal/harness"
)

// capEtcd makes all that etcd's members send to clients share one rate. It stands for their links, which loopback hides.
func (s *storm) capEtcd(mbPerSecond float64) {
	commands := "qdisc add dev lo root handle 1: htb direct_qlen 100000\n" +
		fmt.Sprintf("class add dev lo parent 1: classid 1:1 htb rate %gmbps burst 512k cburst 512k quantum 65536\n", mbPerSecond)
	for _, member := range s.etcds {
		_, port, _ := net.SplitHostPort(member.Address())
		commands += fmt.Sprintf("filter add dev lo parent 1: protocol ip u32 match ip sport %s 0xffff flowid 1:1\n", port)
	}
	harness.MustRun(s, commands, "tc", "-batch", "-")
}

// liftCap leaves loopback as the next route expects it.
func (s *storm) liftCap() { harness.MustRun(s, "", "tc", "qdisc", "delete", "dev", "lo", "root") }

// etcdTraffic is what the bytes that etcd sends in a scenario are held against.
type etcdTraffic struct {
	// copyBytes is the size of all keys and values.
	copyBytes float64
	// usualBytesPerWrite is what etcd sends with no fault.
	usualBytesPerWrite float64
}

// weighCopy reads all that kube-apiserver has stored.
func (s *storm) weighCopy() {
	client := harness.EtcdClient(s, s.plane.Store, s.etcds[0].Endpoint)
	for from, hasMore := "/registry/", true; hasMore; {
		page, err := client.Get(harness.Context(s), from, clientv3.WithRange(clientv3.GetPrefixRangeEnd("/registry/")), clientv3.WithLimit(10_000))
		require.NoError(s, err)
		for _, one := range page.Kvs {
			s.copyBytes, from = s.copyBytes+float64(len(one.Key)+len(one.Value)), string(one.Key)+"\x00"
		}
		hasMore = page.More
	}
}

// countSent starts to count what etcd's members send to clients, and the writes that they commit.
func (s *storm) countSent() (since func() (bytes, writes float64)) {
	read := func() (bytes, revision float64) {
		for _, member := range s.etcds {
			page := s.page(member, s.plane.Store)
			bytes += s.gauge(page, "etcd_network_client_grpc_sent_bytes_total")
			revision = max(revision, s.gauge(page, "etcd_debugging_mvcc_current_revision"))
		}
		return bytes, revision
	}
	bytesBefore, revisionBefore := read()
	return func() (float64, float64) {
		bytes, revision := read()
		return bytes - bytesBefore, revision - revisionBefore
	}
}

// measureCopies returns a function that records what etcd has sent since. etcd does not count bytes by the kind of request,
// so the figure is all that exceeds what it usually sends for as many writes. That says nothing while the kube-apiservers' own watches are away.
func (s *storm) measureCopies(scenario string) (finish func()) {
	if s.etcds == nil || s.isKubeAPIServer || s.behind != nil {
		return func() {}
	}
	since := s.countSent()
	return func() {
		bytes, writes := since()
		extra := bytes - s.usualBytesPerWrite*writes
		s.record(scenario+": etcd sent beyond the usual: MB, copies", "%.0f %.2f", extra/1e6, extra/s.copyBytes)
	}
}
