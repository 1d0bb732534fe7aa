apiVersion: v2
name: foresum
description: A distributed SQL aggregation engine that answers early, with error bars, and then exactly.
type: application
version: 0.7.0
appVersion: "0.7.0"
