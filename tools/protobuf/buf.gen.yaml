version: v2
inputs:
  - directory: internal
plugins:
  - local: [go, tool, -modfile, tools/protobuf/go.mod, protoc-gen-go]
    out: internal
    opt: paths=source_relative
  - local: [go, tool, -modfile, tools/protobuf/go.mod, protoc-gen-go-grpc]
    out: internal
    opt: paths=source_relative
