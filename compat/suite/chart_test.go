package suite

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"tidemark/compat/internal/harness"
)

// startPrometheus returns a function that decodes the data of one of its API's answers.
func startPrometheus(t *testing.T, prefix []string, config string) func(path string, data any) error {
	address := harness.FreeAddresses(t, 1)[0]
	harness.Background(t, "prometheus", append(prefix, harness.Tool("prometheus"), "--web.listen-address", address,
		"--storage.tsdb.path", t.TempDir(), "--config.file", harness.WriteFile(t, "global: {scrape_interval: 1s}\n"+config))...)
	return func(path string, data any) error {
		response, err := http.Get("http://" + address + "/api/v1/" + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&struct{ Data any }{data})
	}
}

func TestTheChartRunsACacheThatRenewsItsCertificateAndFillsTheDashboard(t *testing.T) {
	t.Parallel()
	const namespace, host = "caches", "tidemark.caches.svc"
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cluster, client := &harness.Managed{ControlPlane: plane, Balancer: plane.URL()}, kubernetes.NewForConfigOrDie(plane.AdminConfig(plane.URL()))
	core, reader := client.CoreV1(), "Bearer "+cluster.NewReader()
	cluster.Kubectl("create serviceaccount prometheus")
	install := func() string {
		harness.MustRun(t, "", "env", "HOME="+t.TempDir(), harness.Tool("helm"), "--kubeconfig", harness.Kubeconfig(t, plane.URL(), plane.Admin),
			"upgrade", "--install", "tidemark", harness.InRepository("deploy"), "--namespace", namespace, "--create-namespace",
			"--set", "image=any,flags={--audit-log-path=-},prometheus.serviceAccount.namespace=default,prometheus.serviceAccount.name=prometheus")
		return sure(core.ConfigMaps(namespace).Get(t.Context(), "tidemark", metav1.GetOptions{})).Data["ca.crt"]
	}
	authority := install()
	require.Equal(t, authority, install(), "an upgrade replaced the CA")
	cluster.Kubectl("get mutatingadmissionpolicy tidemark")
	cluster.Kubectl("get poddisruptionbudget tidemark -n " + namespace)
	// The controller manager would publish these.
	for _, each := range []string{"default", namespace} {
		cluster.Kubectl("create configmap kube-root-ca.crt --from-file=" + cluster.File("ca.crt") + " -n " + each)
	}
	cluster.Kubectl("label namespace " + namespace + " pod-security.kubernetes.io/enforce=restricted")

	cache, root := cluster.NewCache(), t.TempDir()
	_, port, _ := net.SplitHostPort(cache.Address())
	template := sure(client.AppsV1().Deployments(namespace).Get(t.Context(), "tidemark", metav1.GetOptions{})).Spec.Template
	template.Name, template.Spec.Containers[0].Ports[0].ContainerPort = "cache", int32(sure(strconv.Atoi(port)))
	pod := sure(core.Pods(namespace).Create(t.Context(), &corev1.Pod{ObjectMeta: template.ObjectMeta, Spec: template.Spec}, metav1.CreateOptions{}))
	pod.Status.PodIP = "127.0.0.1"
	sure(core.Pods(namespace).UpdateStatus(t.Context(), pod, metav1.UpdateOptions{}))
	// The image has the program on its path, and a day passes in a second.
	programs := t.TempDir()
	require.NoError(t, os.Symlink(sure(filepath.Abs(harness.TidemarkProgram())), filepath.Join(programs, "tidemark")))
	require.NoError(t, os.WriteFile(filepath.Join(programs, "sleep"), []byte("#!/bin/sh\nexec /bin/sleep 1\n"), 0o700))
	commandOf := func(container corev1.Container) []string {
		return slices.Concat(inContainer(t, cluster, pod, container, root), []string{"PATH=" + programs + ":" + os.Getenv("PATH")}, container.Command)
	}
	harness.MustRun(t, "", commandOf(pod.Spec.InitContainers[0])...)
	cache.Argv = append(commandOf(pod.Spec.Containers[0]), "tidemark")
	for _, argument := range pod.Spec.Containers[0].Args {
		cache.Argv = append(cache.Argv, strings.Replace(argument, "0.0.0.0:7443", cache.Address(), 1))
	}
	cache.Launch()
	config := &rest.Config{TLSClientConfig: rest.TLSClientConfig{CAData: []byte(authority), ServerName: host}}
	trusting := sure(rest.HTTPClientFor(config))
	cache.AwaitOK(trusting, "/readyz")

	serial := func() (string, error) {
		transport := &http.Transport{TLSClientConfig: sure(rest.TLSConfigFor(config)), DisableKeepAlives: true}
		response, err := (&http.Client{Transport: transport}).Get(cache.HTTP + "/livez")
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		return response.TLS.PeerCertificates[0].SerialNumber.String(), nil
	}
	first := sure(serial())
	renewer := harness.Background(t, "renew", commandOf(pod.Spec.Containers[1])...)
	harness.Eventually(t, func() error {
		if sure(serial()) == first {
			return fmt.Errorf("the certificate has not been renewed: %s", renewer.Log())
		}
		return nil
	})

	scraper := sure(core.Pods("default").Create(t.Context(), &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: "prometheus"},
		Spec:       corev1.PodSpec{ServiceAccountName: "prometheus", Containers: []corev1.Container{{Name: "main", Image: "any"}}},
	}, metav1.CreateOptions{}))
	scrape := sure(core.ConfigMaps(namespace).Get(t.Context(), "tidemark-prometheus", metav1.GetOptions{})).Data["scrape.yml"]
	ask := startPrometheus(t, inPod(t, cluster, scraper), strings.Replace(scrape, "/etc/tidemark/ca.crt", harness.WriteFile(t, authority), 1))
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	shipped := sure(core.ConfigMaps(namespace).Get(t.Context(), "tidemark-dashboard", metav1.GetOptions{})).Data["tidemark.json"]
	require.NoError(t, json.Unmarshal([]byte(shipped), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	harness.Eventually(t, func() error {
		for _, path := range []string{"/api/v1/pods", "/api/v1/namespaces/default"} {
			fetch(t, trusting, "GET", cache.HTTP+path, "", "Authorization", reader)
		}
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				type sample struct{ Value [2]any }
				var data struct{ Result []sample }
				err := ask("query?query="+url.QueryEscape(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")), &data)
				// A quantile is NaN for a series with no recent sample, but some series must have a number.
				if err != nil || !slices.ContainsFunc(data.Result, func(it sample) bool { return it.Value[1] != "NaN" }) {
					return fmt.Errorf("%s shows nothing: %v", target.Expr, err)
				}
			}
		}
		return nil
	})
}

func TestPrometheusStillFindsTheAPIServersOnceTheServiceLeadsToTheCaches(t *testing.T) {
	t.Parallel()
	plane := harness.Newest.StartControlPlane(t, harness.OnEtcd.Start(t, 1), 1)
	cluster := &harness.Managed{ControlPlane: plane, Balancer: plane.URL()}
	cluster.Kubectl("apply -f " + harness.InRepository("deploy/kubernetes/service.yaml"))
	assert.Equal(t, "10.0.0.10", cluster.Kubectl(`get endpointslices -l kubernetes.io/service-name=kubernetes
		-o jsonpath={.items[*].endpoints[?(@.conditions.ready==true)].addresses[*]}`))

	// kube-apiserver owns the slice of that name, and the last one empties it as it stops.
	assert.Empty(t, cluster.Kubectl(`get endpointslice kubernetes -o jsonpath={.endpoints[?(@.conditions.ready==true)]}`))

	// Every target is dropped, so nothing dials those addresses.
	ask := startPrometheus(t, nil, fmt.Sprintf(`scrape_configs:
  - job_name: apiserver
    kubernetes_sd_configs: [{role: endpoints, kubeconfig_file: %s}]
    relabel_configs: [{action: drop}]
`, harness.Kubeconfig(t, plane.URL(), plane.Admin)))
	harness.Eventually(t, func() error {
		var data struct {
			DroppedTargets []struct{ DiscoveredLabels map[string]string }
		}
		err, found := ask("targets", &data), 0
		for _, target := range data.DroppedTargets {
			labels := target.DiscoveredLabels
			if labels["__meta_kubernetes_service_label_component"] == "apiserver" && labels["__address__"] != "10.0.0.10:6443" {
				found++
			}
		}
		if found != 3 {
			return fmt.Errorf("it has found %d kube-apiservers: %v", found, err)
		}
		return nil
	})
}
