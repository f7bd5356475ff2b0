# The input of `rookfl deployment generate`. No pod reads it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-inventory
data:
  inventory.toml: |
    min_quorum = {{ int .Values.minQuorum }}
    enrollment_keys = {{ toJson .Values.enrollmentKeys }}
    require_secure_aggregation = {{ .Values.requireSecureAggregation }}
    {{- with .Values.downloadUrl }}
    settings.download_url = {{ . | quote }}
    {{- end }}
    {{- with .Values.artifactStore.url }}
    settings.artifact_store.url = {{ . | quote }}
    {{- end }}
    {{- range $name, $holder := .Values.keyHolders }}

    [key_holders.{{ $name | quote }}]
    holder_index = {{ int $holder.holderIndex }}
    host = {{ $holder.host | quote }}
    port = {{ int ($holder.port | default 9000) }}
    public_keys = {{ toJson $holder.publicKeys }}
    {{- end }}
    {{- range $role, $layout := include "rookfl.roles" . | fromYaml }}
    {{- $name := printf "%s-%s" $.Release.Name $role }}
    {{- range $index := until (int $layout.count) }}

    [{{ $role }}s.{{ $name }}-{{ $index }}]
    host = "{{ $name }}-{{ $index }}.{{ $name }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}"
    port = {{ $layout.port }}
    bind_address = {{ $.Values.bindAddress | quote }}
    {{- if eq $role "aggregator" }}
    settings.listener.url = {{ index $.Values.aggregator.urls $index | quote }}
    {{- else if eq $role "selector" }}
    settings.listener.url = {{ required "selector.url, the entry URL of the apps, is required unless selector.replicas is 0" $.Values.selector.url | quote }}
    {{- end }}
    {{- if and (ne $role "coordinator") (get $.Values $role).tlsSecretName }}
    settings.tls = { certificate_file = "../public/tls.crt", key_file = "../public/tls.key" }
    {{- end }}
    {{- end }}
    {{- end }}
