apiVersion: v2
name: rookfl
description: Fault-tolerant coordinator for synchronous cross-device federated training
version: 0.7.0
appVersion: 0.7.0
