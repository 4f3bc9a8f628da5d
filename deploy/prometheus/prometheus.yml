# Example configuration. The alert rules rely on these job names.
# Each target is the metrics_listen address of one process.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: arbiter-node
    static_configs:
      - targets: ["node1.example:9090", "node2.example:9090", "node3.example:9090"]
  - job_name: arbiter-prover
    static_configs:
      - targets: ["prover1.example:9090", "prover2.example:9090"]
  - job_name: arbiter-proposer
    static_configs:
      - targets: ["proposer1.example:9090"]
  - job_name: arbiter-executor
    static_configs:
      - targets: ["executor1.example:9090", "executor2.example:9090"]
  - job_name: arbiter-monitor
    static_configs:
      - targets: ["monitor1.example:9090", "monitor2.example:9090"]
  - job_name: arbiter-rollup
    static_configs:
      - targets: ["rollup1.example:9090", "rollup2.example:9090", "rollup3.example:9090"]
  - job_name: arbiter-bridge
    static_configs:
      - targets: ["bridge1.example:9090", "bridge2.example:9090"]
  - job_name: arbiter-sealer # An OP Stack chain has this job instead of arbiter-rollup.
    static_configs:
      - targets: ["sealer1.example:9090", "sealer2.example:9090"]
  - job_name: arbiter-relayer
    static_configs:
      - targets: ["relayer1.example:9090", "relayer2.example:9090"]
  - job_name: arbiter-finalizer
    static_configs:
      - targets: ["finalizer1.example:9090"]
