# A custom kind was listed at a kube-apiserver that had not heard of its new schema

Status: fixed.

**Found by** a model that read what [the fix for a CRD that is applied late](definition_applied_late.md) had left.

**How it showed.** Four CRDs gained a default, while a relay held back what etcd sent one of two kube-apiservers about CRDs. A cache listed two of the kinds there, without the default. An informer that then resumed at another cache kept the old form.

**Cause.** The cache waited a fixed second after the change, and then listed at any kube-apiserver.

**Fix.** If a CRD has ever changed, the cache first reads the group's OpenAPI document from the very process that it would follow. It compares only what shapes objects: the names of fields, defaults, `nullable`, and what is preserved or embedded.
Of 200 lists at kube-apiserver straight after a change, 28 had the old default, and none did after such a check. It is no proof, so [a part stays open](resume_after_late_definition.md).

If no process shows the schema for 3 s, the kind is passed on, with an alert. A refusal would be safer against a late kube-apiserver, but a release that published schemas otherwise would then stop the kind for good.
Those who were passed on may hold the old form, so this cache resumes none of them.

**Test.** `kinds::a_custom_kind_is_listed_only_where_the_open_api_document_has_its_new_schema` in `crates/gateway`. The script is `bugs/scripts/kind_listed_at_late_apiserver.py`.

**Cost.** One get of the group's document before each list of such a kind. After its restart, kube-apiserver has to build that document first.

**Tried and failed.** Nothing.
