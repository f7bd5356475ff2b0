{{/* The pod count and the first port of each role. */}}
{{- define "rookfl.roles" -}}
{{- /* A StatefulSet's name has at most 52 characters, and a Service's is an RFC 1035 label. */}}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" .Release.Name) }}
{{- fail (printf "the release name %q must start with a letter, and have no dot and at most 40 characters" .Release.Name) }}
{{- end }}
{{- if lt (len .Values.aggregator.urls) 2 }}
{{- fail "aggregator.urls must list at least 2 URLs" }}
{{- end }}
coordinator: {count: {{ .Values.coordinator.replicas }}, port: 7000}
aggregator: {count: {{ len .Values.aggregator.urls }}, port: 8000}
{{- if .Values.selector.replicas }}
selector: {count: {{ .Values.selector.replicas }}, port: 8100}
{{- end }}
{{- end }}

{{/* A container that gives the node only its own files. It has no listener. */}}
{{- define "rookfl.copyContainer" -}}
- name: {{ .mode }}-files
  image: {{ .root.Values.image | quote }}
  command: [sh, -c, {{ .root.Files.Get "files/copy-files.sh" | quote }}, sh, {{ .mode }}]
  env:
    - name: POD_NAME
      valueFrom:
        fieldRef: {fieldPath: metadata.name}
  resources:
    limits: {cpu: 50m, memory: 32Mi}
  securityContext:
    allowPrivilegeEscalation: false
    readOnlyRootFilesystem: true
    capabilities: {drop: [ALL]}
  volumeMounts:
    - {name: role-files, mountPath: /etc/rookfl-role, readOnly: true}
    - {name: node-files, mountPath: /etc/rookfl}
{{- end }}
