# A cache on a kubeadm control-plane node. See docs/kubernetes.md.
# Put in your nodes' addresses and your image, and save it as /etc/kubernetes/manifests/tidemark.yaml.
apiVersion: v1
kind: Pod
metadata:
  name: tidemark
  namespace: kube-system
  labels: {component: tidemark, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  # The shutdown delay, up to 13 s to move clients, and then up to 70 s for open requests.
  terminationGracePeriodSeconds: 100
  containers:
    - name: tidemark
      image: localhost/tidemark
      imagePullPolicy: IfNotPresent
      args:
        - cache
        - --listen=0.0.0.0:7443
        - --ca=/etc/kubernetes/pki/ca.crt
        # From tidemark-certs.timer. apiserver.crt and apiserver.key work too, with slower handshakes.
        - --cert=/etc/kubernetes/pki/tidemark-serving.crt
        - --key=/etc/kubernetes/pki/tidemark-serving.key
        - --kubeconfig=/etc/kubernetes/tidemark.conf
        - --apiservers=https://10.0.0.1:6443,https://10.0.0.2:6443,https://10.0.0.3:6443
        - --proxy-client-cert=/etc/kubernetes/pki/front-proxy-client.crt
        - --proxy-client-key=/etc/kubernetes/pki/front-proxy-client.key
        - --upstream=https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379
        - --upstream-ca=/etc/kubernetes/pki/etcd/ca.crt
        - --upstream-cert=/etc/kubernetes/pki/apiserver-etcd-client.crt
        - --upstream-key=/etc/kubernetes/pki/apiserver-etcd-client.key
        # To the container's log, which the kubelet rotates.
        - --audit-log-path=-
      env:
        # As a flag, it would stop an image of 0.7.0.
        - {name: TIDEMARK_STATE_DIR, value: /var/lib/tidemark-cache}
      livenessProbe:
        httpGet: {scheme: HTTPS, host: 127.0.0.1, port: 7443, path: /livez}
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {scheme: HTTPS, host: 127.0.0.1, port: 7443, path: /readyz}
        periodSeconds: 1
        timeoutSeconds: 2
      resources:
        requests: {cpu: 250m}
      securityContext:
        # kubeadm lets only root read its keys.
        runAsUser: 0
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
        readOnlyRootFilesystem: true
        seccompProfile: {type: RuntimeDefault}
      volumeMounts:
        # The whole directory, so that the cache sees certificates that are replaced.
        - {name: certificates, mountPath: /etc/kubernetes/pki, readOnly: true}
        - {name: kubeconfig, mountPath: /etc/kubernetes/tidemark.conf, readOnly: true}
        - {name: state, mountPath: /var/lib/tidemark-cache}
  volumes:
    - name: certificates
      hostPath: {path: /etc/kubernetes/pki, type: Directory}
    - name: kubeconfig
      hostPath: {path: /etc/kubernetes/tidemark.conf, type: File}
    # The cache's witness of etcd. It helps only if it is not set back together with etcd's disk.
    - name: state
      hostPath: {path: /var/lib/tidemark-cache, type: DirectoryOrCreate}
