# A stolen non-voting certificate can grow a voter's memory

**Found.** A model that reviewed a faulty host's powers found it by reading. It is open.

**Symptom.** A voter accepts 1,000 streams from one non-voting certificate. Each can buffer a window of 16 MiB and a
message of 64 MiB.

**Cause.** The flow control of non-voting replicas limits rates, after gRPC has buffered a whole message.

**Why it is open.** A limit on streams was considered and not built. Unary calls buffer as much, an honest replica has
one open for each root that it is certifying, and gRPC's size limits apply to a whole server. A useful bound needs a
second server with small limits for those certificates.

**Log segments.** The same certificate can delay their deletion, but only up to 4 GiB, as
`TestLogIsKeptForAPeerOnlyUpToTheSegmentLimit` shows.

**Test.** `TestStreamsOfANonVotingCertificateAreLimited` is the expected failure.
