# A peer certificate could impersonate the public API of a host with its name

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it.
`init` accepted the host `node-1`, and a client accepted the peer certificate of the instance `node-1` for it.

**Cause.** One authority signs both kinds of certificate, and a peer certificate has its instance's name as a DNS name.

**Fix.** The services and commands refuse a certificate with a role on a public API. Standard TLS clients know no roles,
so `init` also refuses to put the first replica on a host named `operator` or like an instance. Its fully qualified name or
IP address works. Hosts without a replica have no public certificate, and may have any name.

**Test.** `TestPublicClientRefusesAPeerCertificateWithTheHostName` and `TestReplicaHostNamedLikeAnInstanceIsRefused`
fail without the fix.

**Cost and limits.** Standard clients of an existing host with such a name stay exposed until `init --replace-host` gives
it another name (`TestStandardClientRefusesAPeerCertificateForAHostOfItsName`, expected to fail).
`certificate issue --name` does not compare its name with the hosts.
