package suite

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidemark/compat/internal/harness"
)

// platform is a server that has the tasks of the examples and the greetings of the kube-rs operator.
type platform struct {
	isTidemark bool
	// kubeconfig gives the file of "admin", "scheduler" or "node-NAME".
	kubeconfig func(user string) string
}

// startOwnPlatform takes the steps of docs/own-platform.md, so each program has only its own rights.
func startOwnPlatform(t *testing.T, greetings string) platform {
	tidemark := harness.Up(t, "--tls")
	pki := filepath.Dir(tidemark.CA)
	example, err := os.ReadFile(harness.InRepository("examples/platform.toml"))
	require.NoError(t, err)
	declared := strings.ReplaceAll(string(example), `crd = "`, `crd = "`+harness.InRepository("examples")+"/")
	declared += fmt.Sprintf("[[collection]]\ncrd = %q\n", greetings)
	harness.MustRun(t, "", harness.TidemarkProgram(), "collections", "apply", harness.WriteFile(t, declared), "--cluster", filepath.Dir(pki))
	harness.MustRun(t, "", harness.TidemarkProgram(), "certs", "--dir", pki, "--server", tidemark.Cache.HTTP,
		"--admin", "admin", "--writer", "scheduler", "--node", "worker-1,worker-2")
	return platform{true, func(user string) string { return filepath.Join(pki, user+".kubeconfig") }}
}

func startKubernetesPlatform(t *testing.T, greetings string) platform {
	server := harness.Newest.StartAPIServer(t, endpointsOf(harness.StartEtcd(t, 1)))
	started := platform{false, func(string) string { return server.Kubeconfig }}
	started.must(t, "create", "-f", greetings, "-f", harness.InRepository("examples/api/example.com_tasks.yaml"))
	for _, namespace := range []string{"nodes", "python", "kubectl"} {
		started.must(t, "create", "namespace", namespace)
	}
	return started
}

func (p platform) must(t *testing.T, args ...string) string {
	return harness.MustRun(t, "", harness.Kubectl(t, p.kubeconfig("admin"), args...)...)
}

// await repeats a kubectl command until it prints want.
func (p platform) await(t *testing.T, want, command string) {
	argv := harness.Kubectl(t, p.kubeconfig("admin"), strings.Fields(command)...)
	harness.Eventually(t, func() error {
		if output, _ := harness.Run(t, "", argv...); !strings.Contains(table(output), want) {
			return fmt.Errorf("kubectl %s does not print %q, but: %s", command, want, output)
		}
		return nil
	})
}

func TestTheSameProgramsRunOnTidemarkAloneAndOnKubeAPIServer(t *testing.T) {
	t.Parallel()
	greetings := harness.WriteFile(t, harness.MustRun(t, "", harness.Tool("kube-rs-operator"), "crd"))
	for name, start := range map[string]func(*testing.T, string) platform{"Tidemark": startOwnPlatform, "kube-apiserver": startKubernetesPlatform} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := start(t, greetings)
			p.await(t, "No resources found", "get tasks,greetings")
			p.await(t, "KIND: Task", "explain tasks")
			t.Run("kubectl", p.testKubectl)
			t.Run("Python", p.testPython)
			t.Run("kube-rs", p.testKubeRs)
			// Last, because the scheduler takes the tasks of every namespace.
			t.Run("examples", p.testExamples)
		})
	}
}

func TestACacheInFrontOfEtcdLetsOnlyACollectionsWritersWrite(t *testing.T) {
	t.Parallel()
	pki, cache := t.TempDir(), harness.NewCache(t, endpointsOf(harness.StartEtcd(t, 1))...)
	harness.MustRun(t, "", harness.TidemarkProgram(), "certs", "--dir", pki, "--cache", "cache=127.0.0.1", "--writer", "named,other")
	as := func(user string, argv ...string) []string {
		return append(argv, "--ca", pki+"/ca.crt", "--cert", pki+"/"+user+".crt", "--key", pki+"/"+user+".key")
	}
	declared := harness.WriteFile(t, "[[collection]]\nplural = 'configmaps'\nwriters = ['named']")
	harness.Background(t, "cache", as("cache", append(cache.Argv, "--collections", declared)...)...)
	put := func(user string) (string, error) {
		endpoint := strings.Replace(cache.Etcd, "http:", "https:", 1)
		return harness.Run(t, "{}", as(user, harness.TidemarkProgram(), "put", "/registry/configmaps/a/b", "--endpoints", endpoint)...)
	}
	harness.Eventually(t, func() error {
		_, err := put("named")
		return err
	})
	output, err := put("other")
	assert.Error(t, err)
	assert.Contains(t, output, "not among the writers of configmaps")
}

func (p platform) testExamples(t *testing.T) {
	scheduler := func() *harness.Server {
		return harness.Background(t, "scheduler", harness.Tool("scheduler"), "-kubeconfig", p.kubeconfig("scheduler"))
	}
	agent := func(node, certificate string) *harness.Server {
		return harness.Background(t, node, harness.Tool("agent"), "-kubeconfig", p.kubeconfig("node-"+certificate), "-node", node, "-lease-seconds", "3")
	}
	leader, first := scheduler(), agent("worker-1", "worker-1")
	p.must(t, "apply", "-f", harness.InRepository("examples/task.yaml"))
	first.AwaitOutput("run default/web with nginx")
	p.await(t, "NAME NODE RUNNING AGE\nweb worker-1 True T", "get tasks")
	p.await(t, "assigned to worker-1", "describe task web")

	standby := scheduler()
	leader.Terminate()
	first.Crash()
	second := agent("worker-2", "worker-2")
	standby.AwaitOutput("assigned default/web to worker-2")
	p.await(t, "on worker-2", "get task web -o jsonpath={.status.conditions[0].message}")
	if p.isTidemark {
		impostor := agent("worker-2", "worker-1")
		impostor.AwaitOutput("tasks.example.com is forbidden")
		impostor.AwaitOutput("leases.coordination.k8s.io is forbidden")
		assert.NotContains(t, impostor.Log(), "run default/")
	}

	// With no scheduler, a task stays where it is put.
	standby.Terminate()
	for name, node := range map[string]string{"foreign": "elsewhere", "moving": "worker-2"} {
		task := object{"apiVersion": "example.com/v1", "kind": "Task", "metadata": object{"name": name}, "spec": object{"image": "nginx", "node": node}}
		p.must(t, "create", "-f", harness.WriteFile(t, toJSON(t, task)))
	}
	second.AwaitOutput("run default/moving")
	p.must(t, "patch", "task", "moving", "--type", "merge", "-p", `{"spec":{"node":"elsewhere"}}`)
	second.AwaitOutput("stop default/moving")
	p.must(t, "delete", "task", "foreign", "web")
	second.AwaitOutput("stop default/web")
	assert.NotContains(t, second.Log(), "default/foreign")
}

func (p platform) testKubeRs(t *testing.T) {
	harness.Background(t, "kube-rs", "env", "KUBECONFIG="+p.kubeconfig("scheduler"), harness.Tool("kube-rs-operator"))
	p.must(t, "create", "-f", harness.WriteFile(t, `{"apiVersion": "example.com/v1", "kind": "Greeting", "metadata": {"name": "hi"}, "spec": {"text": "Hi"}}`))
	p.await(t, "times=1 generation=1", "get greeting hi -o jsonpath=times={.spec.times}{'\\x20'}generation={.status.generation}")
	p.must(t, "patch", "greeting", "hi", "--type=merge", "-p", `{"spec": {"tone": "Loud", "times": 2}}`)
	p.await(t, "HIHI", "get configmap hi -o jsonpath={.data.text}")
	p.await(t, "wrote the ConfigMap", "describe greeting hi")
	p.await(t, `spec.tone: Unsupported value: "Shrill"`, `patch greeting hi --type=merge -p {"spec":{"tone":"Shrill"}}`)
	p.must(t, "delete", "greeting", "hi")
	assert.Empty(t, p.must(t, "get", "configmap", "hi", "--ignore-not-found"))
}

func (p platform) testPython(t *testing.T) {
	want, err := os.ReadFile("testdata/python-writer.txt")
	require.NoError(t, err)
	assert.Equal(t, string(want), harness.MustRun(t, "", "env", "KUBECONFIG="+p.kubeconfig("scheduler"), "TMPDIR="+t.TempDir(),
		harness.InRepository("compat/.tools/python/bin/python"), harness.InRepository("compat/clients/python/writer.py")))
}

func (p platform) testKubectl(t *testing.T) {
	file := func(name, image string) string {
		return harness.WriteFile(t, fmt.Sprintf("apiVersion: example.com/v1\nkind: Task\nmetadata: {name: %s}\nspec: {image: %s}\n", name, image))
	}
	type step struct {
		command, prints string
		fails           bool
	}
	serverSide := step{"apply --server-side --dry-run=server -f " + file("other", "a"), "serverside-applied", p.isTidemark}
	if p.isTidemark {
		serverSide.prints = "server-side apply is not supported"
	}
	kubectl := append([]string{"env", "KUBE_EDITOR=sed -i s/first/edited/"}, harness.Kubectl(t, p.kubeconfig("admin"), "-n", "kubectl")...)
	for _, step := range []step{
		{"apply -f " + file("web", "first"), "task.example.com/web created", false},
		{"apply -f " + file("web", "second"), "task.example.com/web configured", false},
		{"apply --validate=false -f " + file("web", "first"), "task.example.com/web configured", false},
		serverSide,
		{"create -f " + file("two", "a"), "task.example.com/two created", false},
		{"replace -f " + file("two", "b"), "task.example.com/two replaced", false},
		{"apply -f " + file("bad", "3"), `The Task "bad" is invalid: spec.image: Invalid value: "integer": spec.image in body must be of type string: "integer"`, true},
		{"apply -f " + file("bad", "a, imgae: b"), `unknown field "spec.imgae"`, true},
		{"apply -f " + harness.WriteFile(t, "apiVersion: example.com/v1\nkind: Tsak\nmetadata: {name: a}"), `no matches for kind "Tsak"`, true},
		{"diff -f " + file("web", "second"), "- image: first\n+ image: second", true},
		{"edit task web", "task.example.com/web edited", false},
		{"get task web -o yaml", "image: edited", false},
		{"label task web a=b", "task.example.com/web labeled", false},
		{`patch task web --type merge -p {"spec":{"node":"n1"}}`, "task.example.com/web patched", false},
		{`patch task web --type json -p [{"op":"replace","path":"/spec/image","value":"d"}]`, "task.example.com/web patched", false},
		{"get tasks", "NAME NODE RUNNING AGE\ntwo T\nweb n1 T", false},
		{"get task web --subresource status", "web n1 T", false},
		{"get task nope -n nodes", `tasks.example.com "nope" not found`, true},
		{"describe task web", "Labels: a=b", false},
		{"wait task/web --for=jsonpath={.spec.image}=d", "task.example.com/web condition met", false},
		{"explain task.spec", "image\t<string> -required-\n Image is what to run.", false},
		{"get ns", "\nkubectl Active", false},
		{"get events", "No resources found in kubectl namespace", false},
		{"auth can-i list tasks", "yes", false},
		{"auth whoami", "Groups [system:", false},
		{"delete task web two", `task.example.com "web" deleted`, false},
	} {
		output, err := harness.Run(t, "", append(kubectl, strings.Fields(step.command)...)...)
		assert.Equal(t, step.fails, err != nil, "%s: %s", step.command, output)
		assert.Contains(t, table(output), step.prints, step.command)
		assert.NotContains(t, strings.ToLower(output), "warning", step.command)
	}
}
