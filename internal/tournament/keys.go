package tournament

import (
	"encoding/binary"

	"arbiter/protocol"
)

// table is the first byte of a store key. Each comment gives the rest of the key, then the value.
type table byte

const (
	tableAccount      table = 'a' // address: accountRecord
	tableAccountIndex table = 'A' // account number: address
	tableBody         table = 'b' // claim ID: the signed proposal that created the claim
	tableClaim        table = 'c' // claim ID: claimRecord of a resolved claim or of evidence, permanent
	tableDeposit      table = 'd' // list of protocol.DepositRecord
	tableDepositID    table = 'D' // deposit ID: protocol.Result, permanent
	tableEvent        table = 'e' // list of protocol.Event
	tableProof        table = 'f' // submission sequence: the receipts that eliminated an identity
	tableGarbage      table = 'g' // list of endedClaim
	tableHeader       table = 'h' // nothing: header
	tableElimination  table = 'l' // list of eliminationRecord
	tableTime         table = 'n' // nothing: arbiter time
	tablePayout       table = 'o' // list of protocol.Payout
	tablePending      table = 'p' // claim sequence: claimRecord; claim sequence and backer index >= 1: backerRecord
	tableResult       table = 'q' // list of protocol.Result
	tableResultID     table = 'Q' // submission ID: submission sequence
	tableRoot         table = 'r' // epoch: protocol.Root
	tableSeal         table = 's' // epoch: inputs root
	tableTombstone    table = 't' // claim ID: claimRecord of a removed claim, until its epoch resolves
	tableExpiry       table = 'x' // epoch and claim sequence: claim ID of a tombstone

	// The remaining tables are empty under rule version 1.
	tableGovernance    table = 'G' // action number: protocol.GovernanceRecord
	tableDepositChain  table = 'I' // list of chainLink, in a deployment with a vault
	tablePayoutChain   table = 'O' // list of chainLink, in a deployment with a vault
	tableBridge        table = 'P' // nothing: protocol.BridgeState, once it differs from the initial one
	tableRules         table = 'R' // nothing: protocol.Rules, once they differ from the initial ones
	tableRelease       table = 'w' // list of protocol.ReleaseRecord, up to rule version 4
	tableReleaseHash   table = 'W' // withdrawal hash: release number
	tableEvidenceBody  table = 'B' // claim ID and creator: the signed proposal of evidence that was proposed again
	tableReleaseProof  table = 'V' // release number: protocol.ReleaseProof, in rule versions 3 and 4
	tableDepositProof  table = 'S' // deposit number: the custodian's signature, from rule version 3
	tableCompromise    table = 'C' // sequence of a superseded compromise: its resolvedEpoch, from rule version 4
	tableOrphanedProof table = 'U' // parent claim ID: orphanedProof, from rule version 5

	tablePackedRelease table = 'X' // number of the last release: protocol.PackReleases, from rule version 5
	tableTimeCredit    table = 'T' // nothing: the recent timeCredit items, from rule version 5
)

const (
	numberSize  = 8
	hashSize    = len(protocol.Hash{})
	addressSize = len(protocol.Address{})
)

func (t table) makeKey(numbers ...protocol.Uint64) []byte {
	key := append(make([]byte, 0, 1+numberSize*len(numbers)), byte(t))
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(number))
	}
	return key
}

func (t table) makeHashKey(hash protocol.Hash) []byte {
	return append(append(make([]byte, 0, 1+hashSize), byte(t)), hash[:]...)
}

// makeUpperBound returns the first key after the table.
func (t table) makeUpperBound() []byte { return []byte{byte(t) + 1} }

func makeAccountKey(address protocol.Address) []byte {
	return append(append(make([]byte, 0, 1+addressSize), byte(tableAccount)), address[:]...)
}

// decodeKeyNumber returns the first number of a key from makeKey.
func decodeKeyNumber(key []byte) protocol.Uint64 { return decodeNumber(key[1:]) }

func encodeNumber(number protocol.Uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(number))
}

func decodeNumber(data []byte) protocol.Uint64 { return protocol.Uint64(binary.BigEndian.Uint64(data)) }
