package suite

import (
	"context"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// balancerAddress is free for a balancer to listen on. Its host is one that no client dials from.
func balancerAddress() string {
	listener := sure(net.Listen("tcp", "127.0.0.10:0"))
	defer listener.Close()
	return listener.Addr().String()
}

func TestTheSchedulerKeepsItsLeaseWhileTheCachesAreAway(t *testing.T) {
	t.Parallel()
	for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(fault.String(), func(t *testing.T) {
			t.Parallel()
			plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
			cache, address := plane.StartCaches(1)[0], balancerAddress()
			second := string(sure(os.ReadFile(harness.InRepository("deploy/kubernetes/haproxy-control-plane.cfg"))))
			second = strings.ReplaceAll(second, "10.0.0.10:6444", address)
			second = regexp.MustCompile(`10\.0\.0\.\d:7443`).ReplaceAllString(second, cache.Address())
			second = regexp.MustCompile(`10\.0\.0\.\d:6443`).ReplaceAllString(second, plane.APIServers[0].Address())
			first := harness.MustRun(t, "", harness.InRepository("scripts/haproxy-config"), balancerAddress(), cache.Address())
			harness.Background(t, "haproxy", "haproxy", "-db", "-n", "100", "-f", harness.WriteFile(t, first+"\n"), "-f", harness.WriteFile(t, second))

			kubeconfig := harness.Kubeconfig(t, "https://"+address, plane.Identity("system:kube-scheduler"))
			kubeconfig = harness.WriteFile(t, strings.Replace(string(sure(os.ReadFile(kubeconfig))), "server:", "tls-server-name: 127.0.0.1\n    server:", 1))
			scheduler := harness.Background(t, "scheduler", plane.Program("kube-scheduler"), "--kubeconfig", kubeconfig, "--secure-port=0")
			config := plane.AdminConfig("https://" + address)
			config.ServerName, config.Timeout = "127.0.0.1", 5*time.Second
			leases := kubernetes.NewForConfigOrDie(config).CoordinationV1().Leases("kube-system")
			awaitRenewalAfter := func(moment time.Time) {
				harness.Eventually(t, func() error {
					lease, err := leases.Get(t.Context(), "kube-scheduler", metav1.GetOptions{})
					if err == nil && lease.Spec.RenewTime.Time.Before(moment) {
						return fmt.Errorf("last renewed at %s", lease.Spec.RenewTime)
					}
					return err
				})
			}
			awaitRenewalAfter(time.Now())
			_, metrics := fetch(t, clientOver(t, plane, "h2"), "GET", cache.HTTP+"/metrics", "")
			require.Regexp(t, `(?m)^tidemark_gateway_requests_total\S* [1-9]`, metrics, "the scheduler does not use the cache")

			cache.Signal(fault)
			// Its lease lasts 15 s.
			awaitRenewalAfter(time.Now().Add(16 * time.Second))
			require.True(t, scheduler.Running())
		})
	}
}

func TestStockClientsLoseNoRequestWhenTheirSpareDialsAreClosed(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cache, address := plane.StartCaches(1)[0], balancerAddress()
	cache.Crash()
	file := harness.MustRun(t, "", harness.InRepository("scripts/haproxy-config"), address, cache.Address())
	harness.Background(t, "haproxy", "haproxy", "-db", "-n", "2000", "-f", harness.WriteFile(t, file+"\n"))
	harness.Eventually(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	})

	var dialled, answered sync.WaitGroup
	for node := range 60 {
		for _, watches := range []int{18, 4} {
			config, dialer := plane.AdminConfig("https://"+address), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 11, byte(1+node))}}
			config.ServerName = "127.0.0.1"
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				defer dialled.Done()
				return dialer.DialContext(ctx, network, address)
			}
			// Below client-go's retries, so that a dial that was wrongly closed shows.
			client := sure(rest.HTTPClientFor(config))
			dialled.Add(watches)
			for range watches {
				answered.Go(func() {
					answer, err := client.Get(config.Host + "/api/v1/namespaces?watch=1")
					if assert.NoError(t, err) {
						t.Cleanup(func() { answer.Body.Close() })
					}
				})
			}
			dialled.Wait()
		}
	}
	cache.Launch().Await()
	answered.Wait()
	_, metrics := fetch(t, clientOver(t, plane, "h2"), "GET", cache.HTTP+"/metrics", "")
	require.Regexp(t, `(?m)^tidemark_connections_spare_total [1-9]`, metrics)
	t.Log(regexp.MustCompile(`(?m)^tidemark_connections_spare_total .*`).FindString(metrics), "of 1,200")
}
