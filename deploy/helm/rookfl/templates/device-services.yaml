{{- range $index, $url := .Values.aggregator.urls }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-devices-{{ $index }}
  annotations: {{ toJson $.Values.aggregator.serviceAnnotations }}
spec:
  type: {{ $.Values.aggregator.serviceType }}
  # An aggregator that is not ready must still finish its uploads.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-aggregator-{{ $index }}
  ports:
    - name: https
      port: {{ regexFind ":[0-9]+$" $url | trimPrefix ":" | default 443 }}
      targetPort: https
{{- end }}
