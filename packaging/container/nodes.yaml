# Three nodes, for Kubernetes 1.28 or later. docs/containers.md creates the secret `neroli`.
apiVersion: v1
kind: Service
metadata:
  name: neroli
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
  ports:
    - {name: peer, port: 7400}
    - {name: https, port: 7401}
---
# The backend of an ingress. Unlike the service above, it has only the nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: neroli-api
spec:
  selector: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
  ports:
    - {name: https, port: 7401, appProtocol: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: neroli
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: neroli
spec:
  serviceName: neroli
  replicas: 3 # The number of nodes in cluster.toml.
  podManagementPolicy: Parallel # No node is ready without a majority.
  # A rolling update ignores the disruption budget, and would stop a second pod beside a pending one.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
  template:
    metadata:
      labels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 630 # A handover takes at most 10 minutes.
      securityContext:
        runAsNonRoot: true
        runAsUser: 740
        runAsGroup: 740
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # cluster.toml gives each node its own failure domain.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: node}
      containers:
        - name: node
          image: neroli
          args: [node, --id, $(NODE_ID), --bind, 0.0.0.0]
          env:
            - name: NODE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: peer, containerPort: 7400}
            - {name: https, containerPort: 7401}
          # There is no liveness probe, because a 503 usually means that other nodes are absent.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 5
          # --threads and --memory follow from these limits.
          resources:
            limits: {cpu: "4", memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/neroli, readOnly: true}
            - {name: data, mountPath: /var/lib/neroli}
      volumes:
        - name: config
          secret: {secretName: neroli, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
