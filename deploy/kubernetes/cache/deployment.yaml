apiVersion: v1
kind: Namespace
metadata:
  name: tidemark
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tidemark, namespace: tidemark}
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidemark}
    spec:
      serviceAccountName: tidemark
      # The service would otherwise set TIDEMARK_PORT and the like, which the cache takes for settings.
      enableServiceLinks: false
      # The shutdown delay, up to 13 s to move clients, and then up to 70 s for open requests.
      terminationGracePeriodSeconds: 100
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidemark}
      containers:
        - name: tidemark
          image: tidemark
          args:
            - cache
            # Use [::]:7443 in an IPv6 cluster.
            - --listen=0.0.0.0:7443
            - --ca=/var/run/tidemark/ca.crt
            - --cert=/var/run/tidemark/tidemark.crt
            - --key=/var/run/tidemark/tidemark.key
            # The provider's audit log lacks the reads that the cache answers.
            - --audit-log-path=-
          ports:
            - {name: https, containerPort: 7443}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            timeoutSeconds: 15
            failureThreshold: 8
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 1
            timeoutSeconds: 2
            # Long enough for the cache to leave a frozen kube-apiserver.
            failureThreshold: 8
          resources:
            requests: {cpu: 500m, memory: 1Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: certificate, mountPath: /var/run/tidemark, readOnly: true}
      volumes:
        - name: certificate
          secret: {secretName: tidemark}
---
apiVersion: v1
kind: Service
metadata: {name: tidemark, namespace: tidemark, labels: {app.kubernetes.io/name: tidemark}}
spec:
  selector: {app.kubernetes.io/name: tidemark}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark, namespace: tidemark}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark}
