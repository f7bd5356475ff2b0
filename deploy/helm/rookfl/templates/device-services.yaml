{{- range $index, $url := .Values.aggregator.urls }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-devices-{{ $index }}
  annotations: {{ toJson $.Values.aggregator.serviceAnnotations }}
spec:
  type: {{ $.Values.aggregator.serviceType }}
  {{- if contains ":" $.Values.bindAddress }}
  ipFamilyPolicy: PreferDualStack
  {{- end }}
  # An aggregator that is not ready must still finish its uploads.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-aggregator-{{ $index }}
  ports:
    - name: https
      port: {{ regexFind ":[0-9]+$" $url | trimPrefix ":" | default 443 }}
      targetPort: https
{{- end }}
{{- if .Values.selector.replicas }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-devices
  annotations: {{ toJson .Values.selector.serviceAnnotations }}
spec:
  type: {{ .Values.selector.serviceType }}
  {{- if contains ":" $.Values.bindAddress }}
  ipFamilyPolicy: PreferDualStack
  {{- end }}
  selector:
    app.kubernetes.io/name: rookfl
    app.kubernetes.io/instance: {{ .Release.Name }}
    app.kubernetes.io/component: selector
  ports:
    - name: https
      port: {{ regexFind ":[0-9]+$" .Values.selector.url | trimPrefix ":" | default 443 }}
      targetPort: https
{{- end }}
