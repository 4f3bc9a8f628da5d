// Package admission has three tiers. The classes of a tier share it by weight:
//
//   - reserved: the addresses in the parameters.
//   - bonded: participant (8) has the clients with a pending proposal, or whose proof took effect. bonded (4) has the
//     other bonded identities.
//   - public: default (4) has the other connections. bulk (2) has everybody's bulk reads, and the submissions of
//     demoted clients that send valid work. demoted (1) has the submissions and large messages of demoted senders of
//     junk.
//
// A queue gives half of its turns to the clients that have recently used it least. The other half goes to those that
// have waited longest, so even a heavy client waits for at most two rounds.
//
// Half of the handshakes' turns go to the newest arrival, and half to the identity with the fewest recent handshakes
// that it has not finished. Clients without a bond count by source network (/24, or /48 for IPv6) instead.
package admission
