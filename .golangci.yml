version: "2"

linters:
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - lll
    - misspell
    - modernize
    - nilnesserr
    - predeclared
    - revive
    - sloglint
    - testifylint
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      # The import order of docs/concepts/architecture.md. Each layer lists the directories of this module that it may import.
      rules:
        wire:
          files: ["**/internal/wire/**", "!**/internal/wire/jsonrpc/**", "!$test"]
          <<: &only-allowed
            list-mode: lax
            deny: [{ pkg: arbiter/, desc: "the import order in docs/concepts/architecture.md forbids it" }]
          allow:
            - arbiter/internal/wire
        protocol:
          files: ["**/protocol/*.go", "**/internal/wire/jsonrpc/**", "**/client/*.go", "**/internal/tournament/**",
            "**/internal/opstack/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/internal/opstack
        platform:
          files: ["**/internal/platform/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
        timeline:
          files: ["**/internal/timeline/**", "!$test"]
          <<: *only-allowed
          allow:
            - arbiter/internal/platform
        l1:
          files: ["**/internal/l1/**", "**/internal/{relayer,finalizer,sealer}/**", "**/internal/audit/**",
            "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/timeline
            - arbiter/internal/l1
        node:
          files: ["**/internal/node/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/l1
            - arbiter/internal/tournament
            - arbiter/internal/timeline
            - arbiter/internal/node
            - arbiter/docs
        consensus:
          files: ["**/internal/node/consensus/**", "!$test"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/internal/platform
            - arbiter/internal/node/consensus
            - arbiter/internal/node/storage
        rollup:
          files: ["**/internal/rollup/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/node/consensus
            - arbiter/internal/node/storage
            - arbiter/internal/rollup
        bridge:
          files: ["**/internal/bridge/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/l1
            - arbiter/internal/tournament
            - arbiter/internal/bridge
        fleet:
          files: ["**/internal/fleet/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/internal/platform
            - arbiter/internal/fleet
        executor:
          files: ["**/internal/executor/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/rollup
            - arbiter/internal/timeline
            - arbiter/internal/fleet
            - arbiter/internal/executor
        agent:
          files: ["**/internal/agent/**", "!$test", "!**/*test/*.go"]
          <<: *only-allowed
          allow:
            - arbiter/internal/wire
            - arbiter/protocol
            - arbiter/client
            - arbiter/internal/opstack
            - arbiter/internal/platform
            - arbiter/internal/l1
            - arbiter/internal/rollup
            - arbiter/internal/bridge
            - arbiter/internal/fleet
            - arbiter/internal/executor
            - arbiter/internal/audit
            - arbiter/internal/agent
        unlisted:
          files: ["**/internal/**", "!**/internal/{wire,tournament,opstack,platform,l1,relayer,finalizer,sealer,node}/**",
            "!**/internal/{rollup,bridge,fleet,executor,audit,agent,ops,harness,timeline}/**"]
          deny: [{ pkg: arbiter/, desc: "a new directory under internal/ needs a rule in .golangci.yml" }]
        no-harness:
          files: ["**/internal/ops/**", "**/cmd/arbiter/**", "!**/internal/ops/devnet/**", "!$test"]
          deny: [{ pkg: arbiter/internal/harness, desc: "the release binary has no fault injection" }]
        devnet:
          files: ["**/internal/ops/devnet/**", "**/internal/harness/adversary/*.go", "!$test"]
          list-mode: lax
          deny: [{ pkg: arbiter/internal/harness, desc: "the release binary has no fault injection" }]
          allow: [arbiter/internal/harness/adversary$]
        no-tournament:
          files: ["**/internal/ops/**", "**/internal/harness/**", "**/cmd/**", "!**/internal/ops/backup/**", "!$test",
            "!**/internal/ops/governance/**", "!**/*test/*.go"]
          deny: [{ pkg: arbiter/internal/tournament, desc: "only replicas, restores and drafts run the state machine" }]
    errcheck:
      exclude-functions:
        - crypto/rand.Read
    gocognit:
      min-complexity: 30
    lll:
      line-length: 120
      tab-width: 4
    misspell:
      ignore-rules: [cancelled]
    testifylint:
      disable: [require-error, float-compare]
  exclusions:
    presets: [common-false-positives, std-error-handling]
    paths: [node_modules]
    rules:
      - linters: [lll]
        source: 'comment:"' # A struct tag cannot be wrapped.

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [arbiter]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
