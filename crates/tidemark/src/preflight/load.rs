//! Says from kube-apiserver's own metrics how much of its load caches could take.

use bytesize::ByteSize;

/// A sentence about the time since that kube-apiserver started.
pub fn describe(metrics: &str) -> String {
    let sum = |name: &str, counts: fn(&str) -> bool| -> f64 {
        let samples = metrics.lines().filter_map(|line| {
            let (labels, value) = line
                .strip_prefix(name)?
                .strip_prefix('{')?
                .rsplit_once("} ")?;
            value.parse::<f64>().ok().filter(|_| counts(labels))
        });
        samples.fold(0.0, |sum, value| sum + value)
    };
    let requests = sum("apiserver_request_total", |_| true);
    let share = 100.0 * sum("apiserver_request_total", is_cacheable_read) / requests.max(1.0);
    let watches = sum("apiserver_longrunning_requests", is_cacheable_read);
    let bytes = sum("apiserver_response_sizes_sum", is_cacheable_read)
        + sum("apiserver_watch_events_sizes_sum", is_cacheable_resource);
    format!(
        "caches could answer at most {share:.0}% of this kube-apiserver's {requests} requests so far, which \
         sent {}, and hold {watches} open watches. Those figures include its own reads, and tables, which stay",
        ByteSize(bytes as u64).display().si()
    )
}

fn is_cacheable_read(labels: &str) -> bool {
    matches!(label(labels, "verb"), "GET" | "LIST" | "WATCH")
        && label(labels, "subresource").is_empty()
        && is_cacheable_resource(labels)
}

/// Before 1.34, the sizes of events are labelled by kind.
fn is_cacheable_resource(labels: &str) -> bool {
    let names = ["resource", "kind"].map(|name| label(labels, name));
    !matches!(names, ["", ""] | ["events", _] | [_, "Event"])
}

fn label<'a>(labels: &'a str, name: &str) -> &'a str {
    let mut pairs = labels.split(',');
    let value = pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='));
    value.unwrap_or_default().trim_matches('"')
}

#[test]
fn writes_subresources_events_and_other_paths_stay_with_kube_apiserver() {
    let metrics = r#"
apiserver_request_total{resource="pods",subresource="",verb="LIST"} 25
apiserver_request_total{resource="pods",subresource="log",verb="GET"} 15
apiserver_request_total{resource="pods",subresource="",verb="PUT"} 20
apiserver_request_total{resource="events",subresource="",verb="LIST"} 20
apiserver_request_total{resource="",subresource="/readyz",verb="GET"} 20
apiserver_longrunning_requests{resource="nodes",subresource="",verb="WATCH"} 7
apiserver_response_sizes_sum{resource="pods",subresource="",verb="LIST"} 2e+06
apiserver_watch_events_sizes_sum{group="",kind="Pod"} 1e+06
apiserver_watch_events_sizes_sum{group="",resource="events"} 5e+06
"#;
    let expected = "at most 25% of this kube-apiserver's 100 requests so far, which sent 3.0 MB, and hold 7 open";
    assert!(
        describe(metrics).contains(expected),
        "{}",
        describe(metrics)
    );
}
