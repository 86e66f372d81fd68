//! Where kube-apiserver writes one of its own kinds otherwise than a custom resource. Its source calls
//! that the kind's strategy. compat/suite compares these lists with it, for every built-in kind.

use crate::collection::Collection;

const CREATED_BY_UPDATE: &str = "ClusterRole ClusterRoleBinding Endpoints Event Lease LeaseCandidate \
    LimitRange Role RoleBinding RuntimeClass Service";

const UPDATED_UNCONDITIONALLY: &str = "CertificateSigningRequest ClusterRole ClusterRoleBinding ConfigMap \
    ControllerRevision CronJob DaemonSet Deployment DeviceClass EndpointSlice Endpoints Event FlowSchema \
    HorizontalPodAutoscaler IPAddress Ingress IngressClass Job LimitRange Namespace NetworkPolicy Node \
    PersistentVolume PersistentVolumeClaim Pod PodTemplate PriorityClass PriorityLevelConfiguration \
    ReplicaSet ReplicationController ResourceClaim ResourceClaimTemplate ResourceQuota ResourceSlice Role \
    RoleBinding Secret Service ServiceAccount ServiceCIDR StatefulSet StorageClass VolumeAttributesClass";

const FREELY_NAMED: &str = "APIService CertificateSigningRequest ClusterRole ClusterRoleBinding \
    ClusterTrustBundle Event IPAddress LeaseCandidate PodDisruptionBudget Role RoleBinding";

const ANNOTATED_THROUGH_STATUS: &str = "CertificateSigningRequest CronJob CustomResourceDefinition \
    DaemonSet Deployment HorizontalPodAutoscaler Ingress Job Namespace Node PersistentVolume \
    PersistentVolumeClaim Pod PodDisruptionBudget ReplicaSet ReplicationController ResourceQuota Service \
    StatefulSet";

impl Collection {
    /// Whether an update creates a missing object.
    pub(super) fn is_created_by_update(&self) -> bool {
        self.is_one_of(CREATED_BY_UPDATE)
    }

    /// Whether an update that names no version replaces whichever is stored. Programs rely on that.
    pub(super) fn is_updated_unconditionally(&self) -> bool {
        let is_old_taint_rule =
            self.is_one_of("DeviceTaintRule") && matches!(&*self.version, "v1alpha3" | "v1beta2");
        is_old_taint_rule || self.is_one_of(UPDATED_UNCONDITIONALLY)
    }

    /// Whether a deletion that names no policy spares the object's dependents.
    pub(super) fn orphans_by_default(&self) -> bool {
        matches!(
            (&*self.api_version, &*self.kind),
            ("batch/v1", "Job") | ("batch/v1beta1", "CronJob") | ("v1", "ReplicationController")
        )
    }

    /// Whether a write to `/status` also stores annotations. Network agents publish addresses so.
    pub(super) fn is_annotated_through_status(&self) -> bool {
        self.is_one_of(ANNOTATED_THROUGH_STATUS)
    }

    /// Whether a name need not be a subdomain, as a role's with a colon is not.
    pub(super) fn is_freely_named(&self) -> bool {
        self.is_one_of(FREELY_NAMED)
    }
}
