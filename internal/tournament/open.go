package tournament

import (
	"maps"

	"arbiter/protocol"
)

// Open returns the machine for the state in store. An empty store is the genesis state. Open writes nothing, and
// reads only the unresolved epochs and the garbage queue. It panics if Archive.CheckFormat fails.
func Open(domain *protocol.Domain, store Store) *Machine {
	m := &Machine{
		domain: domain, store: store, archive: NewArchive(domain, store),
		claims: newClaimIndex(), accounts: map[protocol.Address]*account{},
	}
	if err := m.archive.CheckFormat(); err != nil {
		panic(err)
	}
	m.header = m.archive.readHeader()
	m.savedHeader = m.header
	if data := store.Get(tableTime.makeKey()); data != nil {
		m.nowMs = decodeNumber(data)
	}
	m.events = eventList.newWriter(m, &m.header.events)
	m.results = resultList.newWriter(m, &m.header.results)
	m.deposits = depositList.newWriter(m, &m.header.deposits)
	m.payouts = payoutList.newWriter(m, &m.header.payouts)
	m.eliminations = eliminationList.newWriter(m, &m.header.eliminations)
	m.garbage = garbageList.newWriter(m, &m.header.garbage)
	m.releases = releaseList.newWriter(m, &m.header.releases)
	m.depositChain = depositChain.newWriter(m, &m.header.depositChain)
	m.payoutChain = payoutChain.newWriter(m, &m.header.payoutChain)
	m.loadRules()
	m.loadTimeCredits()
	m.loadEpochs()
	m.loadOrphanedProofs()
	m.loadClaims(m.loadGarbageQueue())
	return m
}

func (m *Machine) loadRules() {
	m.rules = m.domain.GetInitialRules()
	// Only a chain that starts here, with a replicated record, can have no earlier releases.
	m.bridge.Open = m.hasVersion2() && m.domain.AnchorBlock == 0
	if stored := readRecord(m.store, tableRules.makeKey(), visitRules); stored != nil {
		m.rules = *stored
	}
	if stored := readRecord(m.store, tableBridge.makeKey(), visitBridge); stored != nil {
		m.bridge = *stored
	}
}

func newResolvedClaim(root *protocol.Root) *claim {
	return &claim{
		claimFlags:  claimFlags{status: statusResolved},
		claimFields: claimFields{epoch: root.Epoch, id: root.ClaimID, root: root.Root},
	}
}

func (m *Machine) loadEpochs() {
	root := m.archive.GetRoot(m.header.resolvedEpoch)
	m.resolved = newResolvedClaim(root)
	for _, inputsRoot := range m.store.Scan(tableSeal.makeKey(root.Epoch+1), tableSeal.makeUpperBound()) {
		m.epochs = append(m.epochs, openEpoch{inputsRoot: protocol.Hash(inputsRoot)})
	}
}

// loadGarbageQueue returns the queued claims by sequence. loadClaims fills their records.
func (m *Machine) loadGarbageQueue() map[protocol.Uint64]*claim {
	queued := map[protocol.Uint64]*claim{}
	for _, ended := range garbageList.scanItems(m.store, m.garbage.trimmed+1) {
		c := &claim{claimFlags: claimFlags{status: ended.status}, isEvidence: ended.isEvidence}
		queued[ended.sequence] = c
		m.garbageQueue = append(m.garbageQueue, c)
	}
	return queued
}

// loadClaims reads tablePending, whose order puts each claim after its parent and before its further backers.
func (m *Machine) loadClaims(queued map[protocol.Uint64]*claim) {
	var current *claim
	var backer backerRecord
	endedCreators := map[protocol.Address]*account{}
	endedParents := map[protocol.Hash]*claim{}
	for key, value := range m.store.Scan(tablePending.makeKey(), tablePending.makeUpperBound()) {
		if len(key) > 1+numberSize {
			decodeRecord(value, (*backerRecord).visitFields, &backer)
			m.loadFurtherBacker(current, backer.address)
			continue
		}
		record := &m.record
		decodeRecord(value, (*claimRecord).visitFields, record)
		current = queued[record.sequence]
		if current == nil {
			current = &claim{claimFlags: record.claimFlags, claimFields: record.claimFields}
			m.linkClaim(current, m.findParent(record.parentID))
			m.linkBacker(current, record.creator)
			continue
		}
		// An ended claim needs only the address of its creator and the ID of its parent.
		if endedCreators[record.creator] == nil {
			endedCreators[record.creator] = &account{address: record.creator}
		}
		if endedParents[record.parentID] == nil {
			endedParents[record.parentID] = &claim{claimFields: claimFields{id: record.parentID}}
		}
		record.status = current.status
		current.claimFlags = record.claimFlags
		current.claimFields = record.claimFields
		current.creator = endedCreators[record.creator]
		current.parent = endedParents[record.parentID]
		m.claims.setClaim(current)
	}
	maps.DeleteFunc(m.accounts, func(_ protocol.Address, a *account) bool { return a.proposals.count == 0 })
}

func (m *Machine) loadFurtherBacker(c *claim, address protocol.Address) {
	if c.isPending() {
		m.linkBacker(c, address)
		return
	}
	links := c.ensureLinks()
	links.furtherBackers = append(links.furtherBackers, nil)
}
