{{/* The pod count and the first port of each role. */}}
{{- define "rookfl.roles" -}}
{{- if lt (len .Values.aggregator.urls) 2 }}
{{- fail "aggregator.urls must list at least 2 URLs" }}
{{- end }}
coordinator: {count: {{ .Values.coordinator.replicas }}, port: 7000}
aggregator: {count: {{ len .Values.aggregator.urls }}, port: 8000}
{{- end }}
