package tournament

import "arbiter/protocol"

// Open returns the machine for the state in store. An empty store is the genesis state. Open writes nothing, and
// reads only the unresolved epochs and the garbage queue. It panics if Archive.CheckFormat fails.
func Open(domain *protocol.Domain, store Store) *Machine {
	m := &Machine{
		domain: domain, store: store, archive: NewArchive(domain, store),
		claims: map[protocol.Hash]*claim{}, accounts: map[protocol.Address]*account{},
	}
	if err := m.archive.CheckFormat(); err != nil {
		panic(err)
	}
	m.header = m.archive.readHeader()
	m.savedHeader = m.header
	if data := store.Get(tableTime.makeKey()); data != nil {
		m.nowMs = decodeNumber(data)
	}
	m.events = eventList.newWriter(store, &m.header.events)
	m.results = resultList.newWriter(store, &m.header.results)
	m.deposits = depositList.newWriter(store, &m.header.deposits)
	m.payouts = payoutList.newWriter(store, &m.header.payouts)
	m.eliminations = eliminationList.newWriter(store, &m.header.eliminations)
	m.garbage = garbageList.newWriter(store, &m.header.garbage)
	m.loadEpochs()
	m.loadClaims(m.loadGarbageQueue())
	return m
}

func (m *Machine) loadEpochs() {
	root := m.archive.GetRoot(m.header.resolvedEpoch)
	m.resolved = &claim{claimRecord: claimRecord{status: protocol.StatusResolved, epoch: root.Epoch, id: root.ClaimID, root: root.Root}}
	for _, inputsRoot := range m.store.Scan(tableSeal.makeKey(root.Epoch+1), tableSeal.makeUpperBound()) {
		m.epochs = append(m.epochs, openEpoch{inputsRoot: protocol.Hash(inputsRoot)})
	}
}

// loadGarbageQueue returns the queued claims by sequence. loadClaims fills their records.
func (m *Machine) loadGarbageQueue() map[protocol.Uint64]*claim {
	queued := map[protocol.Uint64]*claim{}
	for _, ended := range garbageList.scanItems(m.store, m.garbage.trimmed+1) {
		c := &claim{claimRecord: claimRecord{status: ended.status}, isEvidence: ended.isEvidence}
		queued[ended.sequence] = c
		m.garbageQueue = append(m.garbageQueue, c)
	}
	return queued
}

// loadClaims reads tablePending, whose order puts each claim after its parent and before its further backers.
func (m *Machine) loadClaims(queued map[protocol.Uint64]*claim) {
	var current *claim
	var backer backerRecord
	for key, value := range m.store.Scan(tablePending.makeKey(), tablePending.makeUpperBound()) {
		if len(key) == 1+numberSize {
			current = m.loadClaim(value, queued[decodeKeyNumber(key)])
			m.loadBacker(current, current.creator)
		} else {
			decodeRecord(value, (*backerRecord).visitFields, &backer)
			m.loadBacker(current, backer.address)
		}
	}
	for address, a := range m.accounts {
		if a.proposals.count == 0 {
			delete(m.accounts, address)
		}
	}
}

func (m *Machine) loadClaim(value []byte, queued *claim) *claim {
	if queued == nil {
		c := new(claim)
		decodeRecord(value, (*claimRecord).visitFields, &c.claimRecord)
		m.linkClaim(c, m.findParent(c.parentID))
		return c
	}
	status := queued.status
	decodeRecord(value, (*claimRecord).visitFields, &queued.claimRecord)
	queued.status = status
	m.claims[queued.id] = queued
	return queued
}

func (m *Machine) loadBacker(c *claim, address protocol.Address) {
	if c.isPending() {
		m.linkBacker(c, address)
	} else {
		c.backers = append(c.backers, nil)
	}
}
