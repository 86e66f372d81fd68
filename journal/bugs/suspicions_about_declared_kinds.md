# Suspicions about declared kinds

Status: fixed.

**Found by** model testers of declared kinds, who saw each once or only read it. None had a script.

| Suspicion | Outcome | Test |
| --- | --- | --- |
| A continue token crosses a change of `--collections` | [Fixed](resume_across_new_definition.md) with the resumes | `a_resume_or_a_page_expires_only_if_what_it_selects_by_has_changed` |
| A `prefix` that starts with `registry/` or ends in a space lists nothing | [Fixed](edge_refuses_kind_named_secrets.md): the cache refuses to start | `a_bad_declaration_is_refused_with_its_cause` |
| A JSON job that inherits labels has its numbers rewritten | [Fixed](odd_job_aborts_servers.md) | `a_job_inherits_labels_whatever_else_it_holds_and_keeps_the_rest_as_written` |
| `"name": 7` is served as a number | Fixed: such a value is damaged | `crates/kube/tests/protocol/damage.rs` |
| The key `$serde_json::private::RawValue` gives wrong cells in a table | [Fixed](one_custom_object_stops_its_kind.md), but see below | `no_other_member_of_an_object_changes_its_cells` |
| A 410 tells a node when others' objects changed | Fixed: only the past of all keys decides where a slice holds others' objects | `a_node_is_told_the_same_about_the_past_whether_or_not_other_nodes_objects_changed` |
| A default of `"False"` selects nothing by `false` | No bug. Fields are compared as text, and `False` is what a condition's `status` holds. A file does not say a field's type, so a cache can neither refuse it nor fold its case | |

**How it showed.** The table had the same fault for other objects. With a member that nests over 128 deep, or a number such as `1e999`, a bound pod's row said `0/0` and no node.

**Cause.** The cells come from serde_json's tree of the object, and any failure to parse gave an empty one.

**Fix.** Such an object is read in parts, so that only the parts beyond serde_json's limits are missing.

**Test.** `no_other_member_of_an_object_changes_its_cells` in `crates/kube/tests/protocol/tables.rs` failed without the fix.

**Cost.** A row of such an object reads it up to nine times.

**Tried and failed.** Nothing.
