{{- $keyRings := dict
  "coordinator" (list "peer.token" "monitoring.token" "operator.token")
  "aggregator" (list "peer.token" "monitoring.token" "device.key" "ticket.key" "cluster.key") }}
{{- $_ := set $keyRings "selector" $keyRings.aggregator }}
{{- range $role, $layout := include "rookfl.roles" . | fromYaml }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $values := get $.Values $role }}
{{- $labels := toJson (dict
  "app.kubernetes.io/name" "rookfl"
  "app.kubernetes.io/instance" $.Release.Name
  "app.kubernetes.io/component" $role) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  # No node becomes ready until the nodes can resolve each other.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: https, port: {{ $layout.port }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $layout.count }}
  # The first start needs all coordinators. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        # A node reads most of its settings only at its start.
        checksum/inventory: {{ include (print $.Template.BasePath "/inventory.yaml") $ | sha256sum }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      terminationGracePeriodSeconds: {{ $values.terminationGracePeriodSeconds }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.topologyKey }}
              labelSelector:
                matchLabels: {{ $labels }}
      initContainers:
        {{- include "rookfl.copyContainer" (dict "root" $ "mode" "copy") | nindent 8 }}
      containers:
        - name: {{ $role }}
          image: {{ required "image is required" $.Values.image | quote }}
          args:
            - {{ $role }}
            {{- if eq $role "coordinator" }}
            - --bootstrap
            # The Secrets may have been generated with an earlier value.
            - --min-quorum={{ int $.Values.minQuorum }}
            {{- end }}
            - /etc/rookfl/$(POD_NAME)/node.toml
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          {{- if and (eq $role "aggregator") $.Values.artifactStore.secretName }}
          envFrom:
            - secretRef: {name: {{ $.Values.artifactStore.secretName | quote }}}
          {{- end }}
          ports:
            - {name: https, containerPort: {{ $layout.port }}}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: {{ $layout.port }}, path: /health/ready}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: node-files, mountPath: /etc/rookfl, readOnly: true}
            - {name: data, mountPath: /var/lib/rookfl}
            - {name: tmp, mountPath: /tmp}
        {{- include "rookfl.copyContainer" (dict "root" $ "mode" "watch") | nindent 8 }}
      volumes:
        - {name: tmp, emptyDir: {}}
        # A pod template cannot select a Secret by pod, so the node's container never mounts this.
        - name: role-files
          projected:
            defaultMode: 0440
            sources:
              {{- range $index := until (int $layout.count) }}
              {{- $pod := printf "%s-%d" $name $index }}
              - secret:
                  name: {{ $pod }}
                  items:
                    - {key: node.toml, path: {{ $pod }}/node.toml}
                    {{- range concat (list "ca.pem" "node.pem" "node.key") (get $keyRings $role) }}
                    - {key: {{ . }}, path: {{ $pod }}/secrets/{{ . }}}
                    {{- end }}
                    {{- range keys $.Values.keyHolders | sortAlpha }}
                    - {key: {{ . }}.access.token, path: {{ $pod }}/secrets/{{ . }}.access.token}
                    {{- end }}
              - secret:
                  name: {{ $pod }}
                  optional: true
                  items:
                    {{- range get $keyRings $role }}
                    - {key: {{ . }}.accepted, path: {{ $pod }}/secrets/{{ . }}.accepted}
                    - {key: {{ . }}.history, path: {{ $pod }}/secrets/{{ . }}.history}
                    {{- end }}
                    {{- if eq $role "coordinator" }}
                    - {key: release.key, path: {{ $pod }}/secrets/release.key}
                    {{- end }}
                    - {key: ca.pem.history, path: {{ $pod }}/secrets/ca.pem.history}
              {{- end }}
              {{- with $values.tlsSecretName }}
              - secret:
                  name: {{ . }}
                  items:
                    - {key: tls.crt, path: public/tls.crt}
                    - {key: tls.key, path: public/tls.key}
              {{- end }}
        - {name: node-files, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
{{- end }}
