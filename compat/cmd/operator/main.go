// Command operator is a controller-runtime operator with leader election and otherwise default settings.
// It keeps a Deployment for each App, the custom resource of suite/testdata/operator.yaml, and reports
// in the App's status which image all of its pods are running.
//
//	KUBECONFIG=FILE operator
package main

import (
	"context"
	"log"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/klog/v2"
	ctrl "sigs.k8s.io/controller-runtime"
	"sigs.k8s.io/controller-runtime/pkg/client"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"
)

func main() {
	ctrl.SetLogger(klog.Background())
	manager, err := ctrl.NewManager(ctrl.GetConfigOrDie(), ctrl.Options{
		LeaderElection: true, LeaderElectionID: "operator", LeaderElectionNamespace: "shop",
		Metrics: metrics.Options{BindAddress: "0"},
		// Apps have no Go type, and would otherwise be read from the server each time instead of from a watch.
		Client: client.Options{Cache: &client.CacheOptions{Unstructured: true}},
	})
	if err != nil {
		log.Fatal(err)
	}
	if err := ctrl.NewControllerManagedBy(manager).For(newApp()).Owns(&appsv1.Deployment{}).Complete(reconciler{manager.GetClient()}); err != nil {
		log.Fatal(err)
	}
	log.Fatal(manager.Start(context.Background()))
}

func newApp() *unstructured.Unstructured {
	return &unstructured.Unstructured{Object: map[string]any{"apiVersion": "example.com/v1", "kind": "App"}}
}

type reconciler struct{ client.Client }

func (r reconciler) Reconcile(ctx context.Context, request ctrl.Request) (ctrl.Result, error) {
	app := newApp()
	if err := r.Get(ctx, request.NamespacedName, app); err != nil {
		return ctrl.Result{}, client.IgnoreNotFound(err)
	}
	// The schema requires both fields.
	image, _, _ := unstructured.NestedString(app.Object, "spec", "image")
	wanted, _, _ := unstructured.NestedInt64(app.Object, "spec", "replicas")
	replicas := int32(wanted)

	deployment := &appsv1.Deployment{ObjectMeta: metav1.ObjectMeta{Namespace: request.Namespace, Name: request.Name}}
	if _, err := ctrl.CreateOrUpdate(ctx, r, deployment, func() error {
		if deployment.CreationTimestamp.IsZero() {
			deployment.Spec = newSpec(request.Name)
		}
		deployment.Spec.Replicas, deployment.Spec.Template.Spec.Containers[0].Image = &replicas, image
		return ctrl.SetControllerReference(app, deployment, r.Scheme())
	}); err != nil {
		return ctrl.Result{}, err
	}
	status := deployment.Status
	if status.ObservedGeneration != deployment.Generation || status.Replicas != replicas || status.UpdatedReplicas != replicas || status.ReadyReplicas != replicas {
		return ctrl.Result{}, nil
	}
	app.Object["status"] = map[string]any{"image": image}
	return ctrl.Result{}, r.Status().Update(ctx, app)
}

func newSpec(name string) appsv1.DeploymentSpec {
	labels := map[string]string{"app": name}
	settings := &corev1.ConfigMapVolumeSource{LocalObjectReference: corev1.LocalObjectReference{Name: "settings"}}
	return appsv1.DeploymentSpec{
		Selector: &metav1.LabelSelector{MatchLabels: labels},
		Template: corev1.PodTemplateSpec{
			ObjectMeta: metav1.ObjectMeta{Labels: labels},
			Spec: corev1.PodSpec{
				Containers: []corev1.Container{{Name: "main"}},
				Volumes: []corev1.Volume{
					{Name: "settings", VolumeSource: corev1.VolumeSource{ConfigMap: settings}},
					{Name: "password", VolumeSource: corev1.VolumeSource{Secret: &corev1.SecretVolumeSource{SecretName: "password"}}},
				},
			},
		},
	}
}
