package record

import (
	"context"
	"strconv"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes"
)

const retryPause = 100 * time.Millisecond

// List makes one consistent list, in pages if limit is not 0.
func (r *Record) List(ctx context.Context, client kubernetes.Interface, selection Selection, limit int64) error {
	got, options := state{selection: selection, acknowledged: r.acknowledged()}, selection.options()
	for options.Limit = limit; ; {
		page, err := client.CoreV1().ConfigMaps(selection.Namespace).List(ctx, options)
		if err != nil {
			return err
		}
		for i := range page.Items {
			got.sum += digest(&page.Items[i])
		}
		if options.Continue == "" {
			got.revision = number(page.ResourceVersion)
		}
		if options.Continue = page.Continue; options.Continue == "" {
			r.note(func() { r.states = append(r.states, got) })
			return nil
		}
	}
}

// Follow does what an informer does until ctx ends: it streams a list, resumes after a break, and lists again after a 410.
func (r *Record) Follow(ctx context.Context, client kubernetes.Interface, selection Selection) {
	own := &follower{}
	r.note(func() { r.followers = append(r.followers, own) })
	for ; ctx.Err() == nil; time.Sleep(retryPause) {
		if err := r.watch(ctx, client, selection, own); errors.IsResourceExpired(err) {
			r.note(func() { own.stream, own.relists = nil, own.relists+1 })
		}
	}
}

func (r *Record) watch(ctx context.Context, client kubernetes.Interface, selection Selection, own *follower) error {
	initial, options := state{selection: selection, acknowledged: r.acknowledged()}, selection.options()
	if options.AllowWatchBookmarks = true; own.stream == nil {
		options.SendInitialEvents, options.ResourceVersionMatch = new(true), metav1.ResourceVersionMatchNotOlderThan
	} else {
		options.ResourceVersion = strconv.FormatInt(own.stream.position(), 10)
	}
	events, err := client.CoreV1().ConfigMaps(selection.Namespace).Watch(ctx, options)
	if err != nil {
		return err
	}
	defer events.Stop()
	for got := range events.ResultChan() {
		object, isObject := got.Object.(*corev1.ConfigMap)
		if !isObject {
			return errors.FromObject(got.Object)
		}
		next := event{got.Type, number(object.ResourceVersion), digest(object)}
		switch {
		case own.stream != nil:
			r.note(func() { own.stream.events = append(own.stream.events, next) })
		case got.Type != watch.Bookmark:
			initial.sum += next.digest
		case object.Annotations[metav1.InitialEventsAnnotationKey] == "true":
			initial.revision = next.revision
			r.note(func() {
				own.stream = &stream{selection: selection, after: next.revision}
				r.states, r.streams = append(r.states, initial), append(r.streams, own.stream)
			})
		}
	}
	return nil
}
