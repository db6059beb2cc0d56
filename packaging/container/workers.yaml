# Workers for the cluster of nodes.yaml: kubectl scale deployment neroli-worker --replicas N
apiVersion: apps/v1
kind: Deployment
metadata:
  name: neroli-worker
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: neroli, app.kubernetes.io/component: worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 630 # A handover takes at most 10 minutes.
      securityContext:
        runAsNonRoot: true
        runAsUser: 740
        runAsGroup: 740
        fsGroup: 740
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: neroli
          # --disk stays below the volume's sizeLimit, beyond which the pod is evicted.
          args:
            [worker, --address, "$(POD_IP):7400", --data-dir, /var/lib/neroli/worker, --disk, 48GiB]
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: peer, containerPort: 7400}
          # --threads and --memory follow from these limits.
          resources:
            limits: {cpu: "8", memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/neroli, readOnly: true}
            - {name: data, mountPath: /var/lib/neroli}
      volumes:
        - name: config
          secret:
            secretName: neroli
            defaultMode: 0440
            # A worker gets neither a token nor the certificate's key.
            items:
              - {key: cluster.toml, path: cluster.toml}
              - {key: secret, path: secret}
        - name: data
          emptyDir: {sizeLimit: 50Gi}
