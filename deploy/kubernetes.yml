# Drover on Kubernetes. docs/containers.md has the steps, and what to change here.
apiVersion: v1
kind: Service
metadata:
  name: drover # For clients: it leaves out nodes that are not ready.
spec:
  selector: {app.kubernetes.io/name: drover}
  ports:
    - {name: native, port: 7400}
    - {name: redis, port: 7500}
    - {name: https, port: 7600}
---
apiVersion: v1
kind: Service
metadata:
  name: drover-nodes # Gives each node its name.
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A node gets ready only once the others have reached it.
  selector: {app.kubernetes.io/name: drover}
  ports:
    - {name: native, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: drover
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: drover}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: drover
spec:
  replicas: 3
  serviceName: drover-nodes
  podManagementPolicy: Parallel # No node is ready without a majority.
  updateStrategy:
    type: OnDelete # The controller would replace a pod while another is down. docs/containers.md has the loop for that.
    rollingUpdate: null # It removes the default that an older set was given, beside which OnDelete is refused.
  selector:
    matchLabels: {app.kubernetes.io/name: drover}
  template:
    metadata:
      labels: {app.kubernetes.io/name: drover}
    spec:
      enableServiceLinks: false # Their variables would begin with DROVER_, as flags do.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity: # Two nodes on one machine could hold the majority of a range.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: drover}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway # The machines may have no zones.
          labelSelector:
            matchLabels: {app.kubernetes.io/name: drover}
      containers:
        - name: drover
          image: registry.example.com/drover:0.6.0
          args: [node]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DROVER_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: DROVER_ADVERTISE
              value: $(POD).drover-nodes.$(NAMESPACE).svc:7400
            - name: DROVER_JOIN # `drover init` waits for all three.
              value: drover-0.drover-nodes:7400,drover-1.drover-nodes:7400,drover-2.drover-nodes:7400
            - name: DROVER_CERTS
              value: /etc/drover/certs
            - name: DROVER_MEMORY # Two thirds of the limit.
              value: 8GiB
          resources:
            requests: {cpu: "4", memory: 12Gi}
            limits: {memory: 12Gi} # A limit of CPU would pause the node many times a second.
          ports:
            - {name: native, containerPort: 7400}
            - {name: redis, containerPort: 7500}
            - {name: https, containerPort: 7600}
          startupProbe: # A start may replay a long log, or mend damage.
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 30
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/drover}
            - {name: token, mountPath: /run/drover}
            - {name: certs, mountPath: /etc/drover/certs, readOnly: true}
      volumes:
        - name: token
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: certs
          secret: {secretName: drover-certs}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
