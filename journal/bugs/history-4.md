# Sealing resumed late after a partition

A model that checked histories found it. Seals resumed 4.2 to 6.5 s after the partition had ended, and blocks after 1 s.

**Cause.** Seal confirmations and forwarded transactions use a connection of their own, which waited for TCP's
retransmission backoff.

**Fix.** That connection is closed whenever the host replaces its Raft connections to the peer.

**Test.** `TestConnectionForSealsIsReplacedAfterAMissedPing`.
It fails without `OnReconnect`.

**Cost.** Calls to a peer fail once it has been silent for 3 s.
